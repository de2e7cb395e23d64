import { useState } from "preact/hooks";
import { Link, go, here, page, param } from "../address";
import { call, request } from "../api";
import { clock, count, plural, sentence, span } from "../format";
import { Input, Refused } from "../forms";
import { useAction, useGet, useLive } from "../live";
import { Await, Empty, Status, Warnings, type Tone } from "../parts";
import { useMay } from "../rights";

export const dashboardID = "starter-hosts";

const tones = { dead: "bad", awaited: "warn", alive: "good", retired: "quiet" } satisfies Record<string, Tone>;
type State = keyof typeof tones;

interface Host {
  name: string;
  state: State;
  last_seen: number;
}

interface Hosts {
  counts: Record<State, number>;
  hosts: Host[];
  warnings?: string[];
}

export const total = ({ counts }: Hosts) => Object.values(counts).reduce((sum, n) => sum + n, 0);

export function useHosts(search: Record<string, string>, edits = 0) {
  const path = `/api/v1/hosts?${new URLSearchParams(search)}`;
  return useLive(`${path} ${edits}`, 5, async (signal) => (await call<{ data: Hosts }>(path, signal)).data);
}

export function HostsPage() {
  const [state, search] = [param("state"), param("search")];
  const [edits, setEdits] = useState(0);
  const live = useHosts({ state, search, limit: "200" }, edits);
  const { run, busy, failure } = useAction();
  const may = useMay();
  const retire = (hosts: Host[]) =>
    confirm(
      `Retire ${hosts.length === 1 ? hosts[0].name : plural(hosts.length, "host")}? Nobody is paged for the silence of a retired host.` +
        (hosts[0].state === "alive" ? " Stop it within ten minutes, or it is watched again." : ""),
    ) &&
    run(
      (tenant) => {
        const body = JSON.stringify({ hosts: hosts.map((h) => h.name) });
        return request("/api/v1/hosts/retire", { method: "POST", body }, tenant);
      },
      () => setEdits((n) => n + 1),
    );
  return (
    <>
      <div class="row controls">
        <h1>Hosts</h1>
        <span class="spacer" />
        <Input label="Name contains" value={search} set={(search) => go(here({ search }))} />
        <Link class="button" to={page("/start")}>
          Add hosts
        </Link>
      </div>
      <Refused failure={failure} />
      <Await live={live}>
        {(found) => {
          const listed = state ? found.counts[state as State] : total(found);
          const dead = found.hosts.filter((h) => h.state === "dead");
          return (
            <>
              <Warnings warnings={found.warnings} />
              <div class="row">
                <States found={found} state={state} />
                <span class="spacer" />
                {may("rules") && dead.length > 1 && (
                  <button class="retire-all" disabled={busy} onClick={() => retire(dead)}>
                    Retire these {count(dead.length)} dead hosts
                  </button>
                )}
              </div>
              {found.counts.awaited > 0 && (
                <p class="muted">
                  An awaited host is silent, but its data may only be late. <Link to={page("/alerts")}>Alerts</Link>{" "}
                  says what Tidemark is waiting for.
                </p>
              )}
              {found.hosts.length > 0 ? (
                <List hosts={found.hosts} at={live.at} retire={may("rules") && !busy ? retire : undefined} />
              ) : (
                <NoHosts filtered={!!(state || search)} />
              )}
              {listed > found.hosts.length && (
                <p class="muted">
                  These are the first {count(found.hosts.length)} of {count(listed)}. Search to find the others.
                </p>
              )}
            </>
          );
        }}
      </Await>
    </>
  );
}

const States = ({ found, state }: { found: Hosts; state: string }) => (
  <div class="choice">
    <Link to={here({ state: "" })} current={!state}>
      All <small>{count(total(found))}</small>
    </Link>
    {(Object.keys(tones) as State[]).map((s) => (
      <Link to={here({ state: s })} current={s === state}>
        {sentence(s)} <small>{count(found.counts[s])}</small>
      </Link>
    ))}
  </div>
);

const NoHosts = ({ filtered }: { filtered: boolean }) =>
  filtered ? (
    <Empty title="No host matches" />
  ) : (
    <Empty title="No host has been heard in the last day">
      <p>A host is an instance that sends its load, from node_exporter or an OpenTelemetry Collector.</p>
      <Link to={page("/start")}>Get started</Link>
    </Empty>
  );

function List({ hosts, at, retire }: { hosts: Host[]; at: number; retire?: (hosts: Host[]) => void }) {
  const { value: boards } = useGet<{ data: { id: string }[] }>("/api/v1/dashboards", 0);
  const pageOf = (name: string) =>
    boards?.data.some((d) => d.id === dashboardID)
      ? page("/dashboards", { id: dashboardID, "var-host": name })
      : page("/", { query: `{__name__=~"node_load1|system.cpu.load_average.1m", instance=${JSON.stringify(name)}}` });
  return (
    <section class="panel">
      <table class="hosts">
        <thead>
          <tr>
            <th>State</th>
            <th>Host</th>
            <th>Last sample</th>
            <th />
          </tr>
        </thead>
        <tbody>
          {hosts.map((h) => (
            <tr key={h.name}>
              <td>
                <Status tone={tones[h.state]}>{h.state}</Status>
              </td>
              <td class="mono">
                <Link to={pageOf(h.name)}>{h.name}</Link>
              </td>
              <td class="muted" title={clock(h.last_seen)}>
                {span(Math.max(0, at - h.last_seen))} ago
              </td>
              <td class="number">
                {retire && h.state !== "retired" && (
                  <button aria-label={`Retire ${h.name}`} onClick={() => retire([h])}>
                    Retire
                  </button>
                )}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}
