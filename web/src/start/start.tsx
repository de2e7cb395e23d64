// From an empty tenant to a page for a dead host, with no PromQL or YAML to type.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { Link, go, here, page, param } from "../address";
import { NewReceiver, TestButton, hasSent, isFailing, useReceivers } from "../alerting/new-receiver";
import { call, condition, request, type Failure } from "../api";
import { count, plural } from "../format";
import { Refused } from "../forms";
import { useAction, useGet, useLive } from "../live";
import { editBudget } from "../pages/budgets";
import { Await, Notice, Panel, Status } from "../parts";
import { useMay } from "../rights";
import { dashboardID, total, useHosts } from "./hosts";
import "./start.css";

interface Pack {
  namespace: string;
  groups: Record<string, string>;
  dashboards: Record<string, string>;
  agents: Record<string, string>;
  needs_token: boolean;
}

const agents = { prometheus: "Prometheus", vmagent: "vmagent", collector: "OpenTelemetry Collector" };
const tokenMark = "YOUR_TOKEN";
const needed = ["read", "rules", "dashboards", "manage"];

export function StartPage() {
  const pack = useGet<{ data: Pack }>(`/api/v1/starter?${new URLSearchParams({ url: location.origin })}`, 0);
  return (
    <>
      <h1>Get started</h1>
      <MissingScopes />
      <Await live={pack}>
        {({ data }) => (
          <>
            <SendData pack={data} />
            <InstallPack pack={data} />
            <GetPaged />
            <OfferBudget />
          </>
        )}
      </Await>
    </>
  );
}

const Step = ({ title, done, children }: { title: string; done?: string | false; children: ComponentChildren }) => (
  <Panel title={title} note={done && <Status tone="good">{done}</Status>}>
    <div class="step">{children}</div>
  </Panel>
);

type Made = { token: string; expires_at?: number };

async function makeToken(tenant: string): Promise<Made> {
  const ask = async (more: object): Promise<Made> => {
    const body = JSON.stringify({ name: "agents", scopes: ["write"], ...more });
    return (await request("/api/v1/tokens", { method: "POST", body }, tenant)).json();
  };
  // A node of the last release refuses this field, so only those who need it send it.
  return ask({}).catch((failure: Failure) => {
    if (failure.status !== 403) throw failure;
    return ask({ at_most_as_maker: true });
  });
}

function MissingScopes() {
  const may = useMay();
  const missing = needed.filter((scope) => !may(scope));
  if (missing.length === 0) return null;
  return (
    <Notice tone="warn" title={`Some steps need scopes that your token lacks: ${missing.join(", ")}.`}>
      Sign in with one that has {needed.join(", ")}.{" "}
      {may("manage") ? <Link to={page("/manage")}>Make it here.</Link> : "Whoever manages this tenant can make it."}
    </Notice>
  );
}

function SendData({ pack }: { pack: Pack }) {
  const agent = param("agent") in pack.agents ? param("agent") : "prometheus";
  const [made, setMade] = useState<Made>();
  const secret = made?.token;
  const { run, busy, failure } = useAction();
  const { value: hosts } = useHosts({ limit: "1" });
  return (
    <Step title="1. Send data" done={hosts && total(hosts) > 0 && `${plural(total(hosts), "host")} heard`}>
      <div class="row">
        <div class="choice">
          {Object.entries(agents).map(([id, name]) => (
            <Link to={here({ agent: id })} current={id === agent}>
              {name}
            </Link>
          ))}
        </div>
        {pack.needs_token && !secret && (
          <button class="primary token" disabled={busy} onClick={() => run(makeToken, setMade)}>
            Make a token for the agents
          </button>
        )}
        {secret && <span class="muted">The script has the new token, which is shown only until you leave.</span>}
        {made?.expires_at && <span>It expires with your token, on {new Date(made.expires_at).toLocaleString()}.</span>}
      </div>
      <Refused failure={failure} />
      <pre class="script">{pack.agents[agent].replaceAll(tokenMark, secret || tokenMark)}</pre>
      <p class="muted">Click the script to select it, and paste it into a shell on each host.</p>
    </Step>
  );
}

function InstallPack({ pack }: { pack: Pack }) {
  const [edits, setEdits] = useState(0);
  const { run, busy, failure } = useAction();
  const { value: installed } = useLive(`${edits}`, 0, async (signal) => {
    const filter = new URLSearchParams({ "file[]": pack.namespace, exclude_alerts: "true" });
    const [rules, boards] = await Promise.all([
      call<{ data: { groups: { name: string }[] } }>(`/api/v1/rules?${filter}`, signal),
      call<{ data: { id: string }[] }>("/api/v1/dashboards", signal),
    ]);
    return (
      Object.keys(pack.groups).every((name) => rules.data.groups.some((g) => g.name === name)) &&
      Object.keys(pack.dashboards).every((id) => boards.data.some((d) => d.id === id))
    );
  });
  const { value: hosts } = useHosts({ limit: "1" });
  const install = async (tenant: string) => {
    // What is there already may have been edited, and is kept.
    const add = (method: string, path: string, body: string) =>
      request(path, { method, body, headers: condition("") }, tenant).catch((failure: Failure) => {
        if (failure.status !== 412) throw failure;
      });
    for (const text of Object.values(pack.groups))
      await add("POST", `/prometheus/config/v1/rules/${pack.namespace}`, text);
    for (const [id, text] of Object.entries(pack.dashboards)) await add("PUT", `/api/v1/dashboards/${id}`, text);
  };
  return (
    <Step title="2. Install the starter pack" done={installed && "Installed"}>
      <p>
        A dashboard, an alert for a host that is down, and alerts for disks, memory and processors that are almost full.
        They are then yours to edit.
      </p>
      {!installed && !!hosts?.counts.dead && (
        <Notice tone="warn" title={`${plural(hosts.counts.dead, "host")} will page at once, for being silent.`}>
          First <Link to={page("/hosts", { state: "dead" })}>retire</Link> those that are gone for good.
        </Notice>
      )}
      <Refused failure={failure} />
      <div class="row">
        {installed ? (
          <>
            <Link to={page("/dashboards", { id: dashboardID })}>Open the dashboard</Link>
            <Link to={page("/hosts")}>Hosts</Link>
            <Link to={page("/alerts")}>Alerts</Link>
          </>
        ) : (
          <button class="primary install" disabled={busy} onClick={() => run(install, () => setEdits(edits + 1))}>
            Install
          </button>
        )}
      </div>
    </Step>
  );
}

function GetPaged() {
  const [edits, setEdits] = useState(0);
  const live = useReceivers(edits);
  const [tests, setTests] = useState(new Map<string, boolean>());
  const all = live.value ?? [];
  const failing = all.filter((r) => !(tests.get(r.name) ?? !isFailing(r))).map((r) => r.name);
  const works = failing.length === 0 && all.some((r) => tests.get(r.name) || hasSent(r));
  return (
    <Step title="3. Get paged" done={works && plural(all.length, "receiver")}>
      <Await live={live}>
        {(receivers) =>
          receivers.length === 0 ? (
            <NewReceiver first done={() => setEdits(edits + 1)} />
          ) : (
            <>
              {receivers.map(({ name }) => (
                <div class="row" key={name}>
                  <b>{name}</b>{" "}
                  <TestButton name={name} tested={(arrived) => setTests((old) => new Map(old).set(name, arrived))} />
                </div>
              ))}
              {failing.length > 0 && <Notice tone="bad" title={`Pages do not reach ${failing.join(", ")}.`} />}
              <p>
                {works
                  ? "Now stop a host, or its agent. HostDown pages after two to three minutes, once its silence can no longer be late data."
                  : "Send a test, to see that pages arrive."}{" "}
                <Link to={page("/receivers")}>Edit routes and receivers</Link>
              </p>
            </>
          )
        }
      </Await>
    </Step>
  );
}

function OfferBudget() {
  const { run, busy, failure } = useAction();
  const { value: settings } = useGet<{ max_series: number; series_budgets: unknown[] }>("/api/v1/settings", 0);
  if (!settings) return null;
  const max_series = Math.ceil((settings.max_series || 2_000_000) / 2);
  const has = settings.series_budgets?.length > 0;
  const add = (tenant: string) => editBudget(tenant, "job", (old) => old ?? { label: "job", max_series });
  return (
    <Step title="4. Contain a burst" done={has && "Has a budget"}>
      <p>
        This step is optional. One bad deploy can fill the tenant with series, and then all its data waits. With a
        budget, only that job's new series are rejected, and lost.
      </p>
      <Refused failure={failure} />
      <div class="row">
        {!has && (
          <button class="budget" disabled={busy} onClick={() => run(add, () => go(page("/budgets")))}>
            Limit each job to {count(max_series)} series
          </button>
        )}
        <Link to={page("/budgets")}>Budgets</Link>
      </div>
    </Step>
  );
}
