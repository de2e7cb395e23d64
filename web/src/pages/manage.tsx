// A team's own settings and tokens.

import { useRef, useState } from "preact/hooks";
import { Failure, call, request } from "../api";
import { clock, duration } from "../format";
import { Check, DurationInput, Input, Refused } from "../forms";
import { useLeavingGuard } from "../leaving";
import { useAction, useGet, useLive } from "../live";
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
  // Usage prints numbers like this.
  if (/^[1-9]\d{0,2}(,\d{3})+$/.test(text)) return +text.replaceAll(",", "");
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
  const edited = (texts: Record<string, unknown>) =>
    Object.entries(texts)
      .map(([name, text]) => [name, `${text}`.trim()])
      .filter(([name, text]) => text !== textOf(live.value?.[name]));
  useLeavingGuard(edited(typed).length > 0 && !busy);
  const form = useRef<HTMLFormElement>(null);
  /** An administrator first raises the ceiling of the setting that a refusal names. */
  const save = (refusal = "") => {
    const changes = edited(Object.fromEntries(new FormData(form.current!))).map(([name, text]): [string, unknown] => [
      name,
      valueOf(text, live.value![name]),
    ]);
    if (changes.length === 0) return;
    run(async (tenant) => {
      const put = (path: string, pairs: typeof changes) =>
        request(path, { method: "PUT", body: JSON.stringify(Object.fromEntries(pairs)) }, tenant);
      const raised = changes.filter(([name]) => refusal.split(" ").includes(name));
      if (raised.length > 0) await put(`/admin/tenants/${encodeURIComponent(tenant || "default")}`, raised);
      // A raised limit is the administrator's. One of the team's, even an equal one, would outlast the next raise.
      const givenUp = raised.filter(([name]) => name in (live.value!.own_limits as object));
      await put("/api/v1/settings", [
        ...changes.filter((change) => !raised.includes(change)),
        ...givenUp.map(([name]): [string, unknown] => [name, null]),
      ]);
      setTyped({});
    });
  };
  return (
    <Panel title="Settings" note="Lists are JSON. A limit may be lowered, and emptying it undoes that.">
      <Await live={live}>
        {(settings) => (
          <form class="managed" ref={form} onSubmit={(e) => (e.preventDefault(), save())}>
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
            {failure?.message.includes("only an administrator may raise") ? (
              <AboveCeiling failure={failure} raise={() => save(failure.message)} />
            ) : (
              <Refused failure={failure} />
            )}
            <div class="row">
              <button class="primary save" disabled={busy}>
                Save
              </button>
              {edited(typed).length > 0 && <span class="muted">Not saved yet</span>}
            </div>
          </form>
        )}
      </Await>
    </Panel>
  );
}

/** The page acts for the team, whoever has opened it. An administrator is offered more. */
function AboveCeiling({ failure, raise }: { failure: Failure; raise: () => void }) {
  const { value: isAdministrator } = useGet("/admin/held?limit=1", 0);
  if (!isAdministrator) return <Refused failure={failure} />;
  return (
    <Notice tone="bad" title="Not saved: that is more than this team may give itself.">
      <button type="button" class="raise" onClick={raise}>
        Raise it as an administrator
      </button>
    </Notice>
  );
}

interface Token {
  id: string;
  name: string;
  scopes: string[];
  selector?: string;
  expires_at?: number;
  suspended?: boolean;
}

const allScopes = ["read", "write", "rules", "dashboards", "delete", "manage"];

function Tokens() {
  const { live, run, busy, failure } = useEdited<Token[]>("/api/v1/tokens");
  const [grant, setGrant] = useState({ name: "", scopes: ["read"], expires_in: "", selector: "" });
  const [made, setMade] = useState<{ id: string; token: string }>();
  const edit = (change: Partial<typeof grant>) => setGrant((old) => ({ ...old, ...change }));
  const create = () =>
    run(async (tenant) => {
      if (duration(grant.expires_in) === undefined) throw new Failure(400, "“Expires in” needs a duration like 90d");
      const body = JSON.stringify({ ...grant, expires_in: grant.expires_in || undefined });
      setMade(await (await request("/api/v1/tokens", { method: "POST", body }, tenant)).json());
    });
  const revoke = ({ id, name }: Token) =>
    confirm(`Revoke ${name || id}? Whatever uses it will be turned away.`) &&
    run(async (tenant) => {
      await request(`/api/v1/tokens/${id}`, { method: "DELETE" }, tenant);
      if (id === made?.id) setMade(undefined);
    });
  return (
    <Panel title="Tokens">
      {made && (
        <Notice tone="good" title="The new token is shown only this once:">
          <code class="secret">{made.token}</code>
        </Notice>
      )}
      <Await live={live}>
        {(tokens) => (
          <div class="managed">
            <table class="tokens">
              <tbody>
                {tokens.map((t) => (
                  <tr key={t.id}>
                    <td class="mono">{t.id}</td>
                    <td>{t.name}</td>
                    <td>
                      {t.scopes.join(", ")} <span class="mono">{t.selector}</span>
                      {t.suspended && " (suspended until tidemark token adopt, since its maker is revoked)"}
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
              <DurationInput
                label="Expires in"
                placeholder="never; or type 90d"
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
