// A team's own settings and tokens.

import { useState } from "preact/hooks";
import { call, request } from "../api";
import { clock } from "../format";
import { Check, Input, Refused } from "../forms";
import { useAction, useLive } from "../live";
import { Await, Notice, Panel } from "../parts";
import { TenantTabs } from "./tabs";

export const ManagePage = () => (
  <>
    <TenantTabs />
    <Settings />
    <Tokens />
  </>
);

/** Loads JSON, and again after each change that is made through the run which it returns. */
function useEdited<T>(path: string) {
  const [edits, setEdits] = useState(0);
  const live = useLive(`${path} ${edits}`, 0, (signal) => call<T>(path, signal));
  const action = useAction();
  const run = (change: (tenant: string) => Promise<unknown>) => action.run(change, () => setEdits((n) => n + 1));
  return { ...action, live, run };
}

const textOf = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));

/** Text that is not JSON goes to the server as it is, which then says what the setting takes. */
function valueOf(text: string, present: unknown) {
  if (typeof present === "string") return text;
  try {
    return JSON.parse(text || "null");
  } catch {
    return text;
  }
}

function Settings() {
  const { live, run, busy, failure } = useEdited<Record<string, unknown> & { changeable: string[] }>(
    "/api/v1/settings",
  );
  const [typed, setTyped] = useState<Record<string, string>>({});
  const save = () =>
    run(async (tenant) => {
      const changes = Object.entries(typed).map(([name, text]) => [name, valueOf(text, live.value![name])]);
      await request("/api/v1/settings", { method: "PUT", body: JSON.stringify(Object.fromEntries(changes)) }, tenant);
      setTyped({});
    });
  return (
    <Panel title="Settings" note="Lists are JSON. A limit may be lowered, and emptying it undoes that.">
      <Await live={live}>
        {(settings) => (
          <div class="own">
            <div class="fields">
              {settings.changeable.map((name) => (
                <Input
                  label={name}
                  value={typed[name] ?? textOf(settings[name])}
                  set={(text) => setTyped((old) => ({ ...old, [name]: text }))}
                  wide={typeof settings[name] === "object"}
                />
              ))}
            </div>
            <Refused failure={failure} />
            <div class="row">
              <button class="primary save" disabled={busy} onClick={save}>
                Save
              </button>
              {Object.keys(typed).length > 0 && <span class="muted">Not saved yet</span>}
            </div>
          </div>
        )}
      </Await>
    </Panel>
  );
}

interface Token {
  id: string;
  name: string;
  scopes: string[];
  selector?: string;
  expires_at?: number;
}

const allScopes = ["read", "write", "rules", "dashboards", "delete", "manage"];

function Tokens() {
  const { live, run, busy, failure } = useEdited<Token[]>("/api/v1/tokens");
  const [grant, setGrant] = useState({ name: "", scopes: ["read"], expires_in: "", selector: "" });
  const [secret, setSecret] = useState("");
  const edit = (change: Partial<typeof grant>) => setGrant((old) => ({ ...old, ...change }));
  const create = () =>
    run(async (tenant) => {
      const body = JSON.stringify({ ...grant, expires_in: grant.expires_in || undefined });
      setSecret((await (await request("/api/v1/tokens", { method: "POST", body }, tenant)).json()).token);
    });
  const revoke = ({ id, name }: Token) =>
    confirm(`Revoke ${name || id}? Whatever uses it will be turned away.`) &&
    run((tenant) => request(`/api/v1/tokens/${id}`, { method: "DELETE" }, tenant));
  return (
    <Panel title="Tokens">
      {secret && (
        <Notice tone="good" title="The new token is shown only this once:">
          <code class="secret">{secret}</code>
        </Notice>
      )}
      <Await live={live}>
        {(tokens) => (
          <div class="own">
            <table class="tokens">
              <tbody>
                {tokens.map((t) => (
                  <tr key={t.id}>
                    <td class="mono">{t.id}</td>
                    <td>{t.name}</td>
                    <td>
                      {t.scopes.join(", ")} <span class="mono">{t.selector}</span>
                    </td>
                    <td class="muted">{t.expires_at ? `until ${clock(t.expires_at / 1000)}` : "never expires"}</td>
                    <td>
                      <button aria-label={`Revoke ${t.name || t.id}`} onClick={() => revoke(t)}>
                        Revoke
                      </button>
                    </td>
                  </tr>
                ))}
              </tbody>
            </table>
            <div class="fields">
              <Input label="Name" value={grant.name} set={(name) => edit({ name })} />
              <Input
                label="Expires in"
                placeholder="never, or like 90d"
                value={grant.expires_in}
                set={(expires_in) => edit({ expires_in })}
              />
              <Input
                label="Reads only"
                placeholder={'all, or like {job="shop"}'}
                value={grant.selector}
                set={(selector) => edit({ selector })}
              />
            </div>
            <div class="row">
              {allScopes.map((scope) => (
                <Check
                  label={scope}
                  on={grant.scopes.includes(scope)}
                  set={(on) => edit({ scopes: allScopes.filter((s) => (s === scope ? on : grant.scopes.includes(s))) })}
                />
              ))}
              <button class="primary create" disabled={busy} onClick={create}>
                Create a token
              </button>
            </div>
            <Refused failure={failure} />
          </div>
        )}
      </Await>
    </Panel>
  );
}
