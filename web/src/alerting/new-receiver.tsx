// The form for a receiver, and the button that tests one.

import { useState } from "preact/hooks";
import { Failure, call, request, unchangedSince, unlessMissing } from "../api";
import { sentence } from "../format";
import { Input, Refused, Select } from "../forms";
import { hasUnsavedChanges } from "../leaving";
import { useAction, useLive } from "../live";
import { parseMatchers, printMatcher } from "./matchers";

export const configPath = "/alertmanager/config";

export interface Receiver {
  name: string;
  integrations?: { name: string; failingSince?: string; lastNotifyAttemptError?: string; lastNotified?: string }[];
}

export const isFailing = (r: Receiver) => !!r.integrations?.some((i) => i.failingSince);
export const hasSent = (r: Receiver) => !!r.integrations?.some((i) => i.lastNotified);

export const useReceivers = (edits: number) =>
  useLive(`${edits}`, 10, (signal) => call<Receiver[]>("/alertmanager/api/v2/receivers", signal));

/** Its text is undefined if the tenant has none. */
export async function fetchConfig(tenant?: string) {
  const response = await request(configPath, {}, tenant).catch(unlessMissing);
  return { text: await response?.text(), headers: unchangedSince(response) };
}

interface Kind {
  name: string;
  /** The label of each of Alertmanager's settings, with an example. Only those in optional may stay empty. */
  fields: Record<string, [label: string, example: string]>;
  optional?: string[];
  fixed?: object;
}

const summaries = "{{ range .Alerts }}{{ or .Annotations.summary .Labels.alertname }}\n{{ end }}";

const kinds: Record<string, Kind> = {
  webhook: { name: "Webhook", fields: { url: ["URL", "https://example.com/hook"] } },
  slack: {
    name: "Slack",
    fields: { api_url: ["Webhook URL", "https://hooks.slack.com/services/…"] },
    fixed: { text: summaries },
  },
  pagerduty: { name: "PagerDuty", fields: { routing_key: ["Integration key", "of the Events API v2"] } },
  opsgenie: { name: "Opsgenie", fields: { api_key: ["API key", ""] } },
  email: {
    name: "Email",
    fields: {
      to: ["To", "on-call@example.com"],
      from: ["From", "tidemark@example.com"],
      smarthost: ["Mail server", "smtp.example.com:587"],
      auth_username: ["User", "if it needs one"],
      auth_password: ["Password", ""],
    },
    optional: ["auth_username", "auth_password"],
  },
};

/** first says that the tenant has no pager yet. */
export function NewReceiver({ first, done }: { first: boolean; done: () => void }) {
  const [name, setName] = useState(first ? "on-call" : "");
  const [kind, setKind] = useState("webhook");
  const [values, setValues] = useState<Record<string, string>>({});
  const [takes, setTakes] = useState("");
  const { run, busy, failure } = useAction();
  const { fields, optional, fixed } = kinds[kind];
  const add = async (tenant: string) => {
    const given = Object.keys(fields).filter((key) => values[key]);
    const lacking = Object.keys(fields).find((key) => !values[key] && !optional?.includes(key));
    if (!name || lacking) throw new Failure(400, `fill in “${name ? fields[lacking!][0] : "Name"}”`);
    const notURL = given.find((key) => key.endsWith("url") && !/^https?:\/\//i.test(values[key]));
    if (notURL) throw new Failure(400, `“${fields[notURL][0]}” must begin with https:// or http://`);
    const matchers = takes ? parseMatchers(takes) : [];
    if (!matchers) throw new Failure(400, '“Takes the alerts with” needs labels like severity="critical", team="db"');
    if (hasUnsavedChanges() && !confirm("Discard your changes to the routes and receivers below?")) return;
    const { text, headers } = await fetchConfig(tenant);
    if (first !== (text === undefined))
      throw new Failure(409, "someone else has just changed this; load the page again");
    const displaces = "Without labels, this receiver replaces the one that takes the alerts which match no route.";
    if (!first && matchers.length === 0 && !confirm(displaces)) return;
    const settings = { ...Object.fromEntries(given.map((key) => [key, values[key]])), send_resolved: true, ...fixed };
    const { withReceiver } = await import("./receiver-config");
    const body = withReceiver(text, { name, [`${kind}_configs`]: [settings] }, matchers.map(printMatcher));
    await request(configPath, { method: "POST", body, headers }, tenant);
    done();
  };
  return (
    <div class="stack new-receiver">
      <div class="row controls">
        <Input label="Name" value={name} set={setName} />
        <Select
          label="Kind"
          value={kind}
          set={setKind}
          options={new Map(Object.entries(kinds).map(([id, { name }]) => [id, name]))}
        />
        {Object.entries(fields).map(([key, [label, placeholder]]) => (
          <Input
            key={key}
            {...{ label, placeholder }}
            wide={key.endsWith("url")}
            secret={/_(key|password)$/.test(key)}
            value={values[key]}
            set={(text) => setValues((old) => ({ ...old, [key]: text }))}
          />
        ))}
        {!first && (
          <Input label="Takes the alerts with" placeholder='severity="critical"' value={takes} set={setTakes} />
        )}
        <button class="primary add-receiver" disabled={busy} onClick={() => run(add)}>
          Add the receiver
        </button>
      </div>
      <p class="muted">
        {first
          ? "It gets all of this tenant's alerts, which then no longer go to the cluster's Alertmanager."
          : "It takes those alerts ahead of every other route."}
      </p>
      <Refused failure={failure} />
    </div>
  );
}

type Trial = { integration: string; error?: string };

export function TestButton({ name, tested }: { name: string; tested?: (arrived: boolean) => void }) {
  const [trials, setTrials] = useState<Trial[]>();
  const { run, busy, failure } = useAction();
  const path = `/alertmanager/api/v2/receivers/test?${new URLSearchParams({ receiver: name })}`;
  const test = () => {
    setTrials(undefined);
    run(
      async (tenant) => (await request(path, { method: "POST" }, tenant)).json(),
      (trials: Trial[]) => {
        setTrials(trials);
        tested?.(trials.length > 0 && !trials.some((t) => t.error));
      },
    );
  };
  return (
    <span class="row trial">
      <button aria-label={`Test ${name}`} disabled={busy} onClick={test}>
        {busy ? "Sending…" : "Send a test"}
      </button>
      {failure && <span class="bad toned">{sentence(failure.message)}</span>}
      {trials?.length === 0 && <span class="warn toned">It has nowhere to send to.</span>}
      {trials?.map(({ integration, error }) => (
        <span class={error ? "bad toned" : "good toned"} role="status">
          {integration}: {error ?? "took the test"}
        </span>
      ))}
    </span>
  );
}
