// Series budgets: how full each is, what another would do, and the buttons that set them.

import { useState } from "preact/hooks";
import { Link, go, here, numberParam, page, param } from "../address";
import { call, request } from "../api";
import { count, labelName, plural } from "../format";
import { Input, Refused } from "../forms";
import { useAction, useLive } from "../live";
import { Await, Bar, Notice, Panel, type Titled } from "../parts";
import { useMay } from "../rights";
import { TenantTabs } from "./tabs";

export interface Budget {
  label: string;
  max_series: number;
  values?: Record<string, number>;
  dry_run?: boolean;
}

interface Standing extends Budget {
  counted: number;
  near: number;
  full: number;
  excess: number;
  complete: boolean;
  fullest: { value: string; series: number; limit: number }[];
}

/** Changes or removes the budget of one label, and keeps the others as they are stored now. */
export async function editBudget(tenant: string, label: string, edit: (old?: Budget) => Budget | undefined) {
  const all: Budget[] = (await (await request("/api/v1/settings", {}, tenant)).json()).series_budgets ?? [];
  const edited = edit(all.find((b) => b.label === label));
  const series_budgets = [...all.filter((b) => b.label !== label), ...(edited ? [edited] : [])];
  await request("/api/v1/settings", { method: "PUT", body: JSON.stringify({ series_budgets }) }, tenant);
}

export const useStandings = (query: string, edits: number, every: number) =>
  useLive(`${query} ${edits}`, every, (signal) =>
    call<{ data: Standing[] }>(`/api/v1/status/series_budgets?${query}`, signal),
  );

const mayLose = (label: string) =>
  confirm(`Enforce the budget of ${label}? The new series of a value that is full will be rejected, and lost.`);

export function BudgetsPage() {
  const [edits, setEdits] = useState(0);
  const live = useStandings("", edits, 15);
  const { run, busy, failure } = useAction();
  const mayEdit = useMay()("manage");
  const change = (label: string, edit: (old?: Budget) => Budget | undefined) =>
    run(
      (tenant) => editBudget(tenant, label, edit),
      () => (setEdits((n) => n + 1), go(here({ label: "", max_series: "" }), "replaceState")),
    );
  const mayEnd = (label: string) =>
    !live.value?.data.some((s) => s.label === label && !s.dry_run) ||
    confirm(`Stop enforcing the budget of ${label}? One value's burst can then fill the tenant.`);
  const setDryRun = (label: string, dry_run: boolean) =>
    (dry_run ? mayEnd : mayLose)(label) && change(label, (old) => old && { ...old, dry_run });
  const isMatcher = /[="{]/.test(param("label"));
  const label = isMatcher ? "" : param("label");
  const max_series = /^\d+$/.test(param("max_series")) ? numberParam("max_series") : 0;
  const save = (dry_run: boolean) =>
    (dry_run ? mayEnd : mayLose)(label) && change(label, (old) => ({ ...old, label, max_series, dry_run }));
  return (
    <>
      <TenantTabs />
      <p class="muted">
        A budget caps the active series of each value of a label, so that one job's burst leaves the others alone.
      </p>
      <div class="row controls">
        <Input
          label="Label"
          placeholder="job"
          value={param("label")}
          mistake={isMatcher ? "only its name, like job" : ""}
          set={(label) => go(here({ label }))}
        />
        <Input
          label="Series for each value"
          placeholder="50,000"
          value={param("max_series")}
          mistake={param("max_series") && !max_series ? "a whole number" : ""}
          set={(text) => go(here({ max_series: text.replace(/,(?=\d{3}\b)/g, "") }))}
        />
        {mayEdit && (
          <>
            <button class="dry-run" disabled={busy || !label || !max_series} onClick={() => save(true)}>
              Save as a dry run
            </button>
            <button class="primary enforce" disabled={busy || !label || !max_series} onClick={() => save(false)}>
              Enforce
            </button>
          </>
        )}
      </div>
      <Refused failure={failure} />
      {label && <Trial label={label} limit={max_series} />}
      <Await live={live}>
        {({ data }) =>
          data.length === 0 && !label ? (
            <p class="muted">This tenant has no budget. Type a label above to see its largest values.</p>
          ) : (
            data.map((s) => (
              <Values key={s.label} standing={s} title={`${s.label}: ${s.dry_run ? "dry run" : "enforced"}`}>
                {mayEdit && (
                  <>
                    <button class="flip" disabled={busy} onClick={() => setDryRun(s.label, !s.dry_run)}>
                      {s.dry_run ? "Enforce" : "Make it a dry run"}
                    </button>
                    <button
                      class="remove"
                      disabled={busy}
                      onClick={() => mayEnd(s.label) && change(s.label, () => undefined)}
                    >
                      Remove
                    </button>
                  </>
                )}
              </Values>
            ))
          )
        }
      </Await>
    </>
  );
}

function Trial({ label, limit }: { label: string; limit: number }) {
  const live = useStandings(`${new URLSearchParams({ label, max_series: `${limit}` })}`, 0, 0);
  return (
    <Await live={live}>{({ data }) => data.map((s) => <Values standing={s} title={`${label}: not saved`} />)}</Await>
  );
}

function Values({ standing: s, title, children }: Titled & { standing: Standing }) {
  const metricsOf = (value: string) =>
    page("/", {
      view: "table",
      query: `sort_desc(count by (__name__) ({${labelName(s.label)}=${JSON.stringify(value)}}))`,
    });
  const summary = `${plural(s.counted, "value")}: ${count(s.full)} full, and ${count(s.near)} more at 80% or above`;
  return (
    <Panel title={title} note={s.dry_run ? `${summary}. It would have rejected ${count(s.excess)} series.` : summary}>
      <div class="managed budget">
        {!s.complete && (
          <Notice tone="warn" title="These counts may be too low.">
            A partition did not answer, or the label has too many values.
          </Notice>
        )}
        <table>
          <tbody>
            {s.fullest.map(({ value, series, limit }) => (
              <tr key={value}>
                <td class="mono">
                  <Link to={metricsOf(value)}>{value}</Link>
                </td>
                <td class="share">
                  {limit > 0 && (
                    <Bar
                      share={series / limit}
                      tone={series >= limit ? "bad" : series >= 0.8 * limit ? "warn" : "good"}
                    />
                  )}
                </td>
                <td class="number">{limit ? `${count(series)} of ${count(limit)}` : `${count(series)}, no limit`}</td>
              </tr>
            ))}
          </tbody>
        </table>
        {children && <div class="row">{children}</div>}
      </div>
    </Panel>
  );
}
