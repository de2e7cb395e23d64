import { useErrorBoundary, useMemo, useState } from "preact/hooks";
import { Link, go, here, page, param } from "../address";
import { clock, plural } from "../format";
import { useAction, useLive } from "../live";
import { Dialog, Refused } from "../forms";
import { Await, Empty, Notice, Panel } from "../parts";
import { Board, Stale } from "./board";
import { convert, type Imported } from "./import";
import { newPanel, type Dashboard } from "./model";
import { list, load, unsaved, useSave } from "./store";
import "./dashboards.css";

export function Dashboards({ lateness }: { lateness: number }) {
  const id = param("id");
  return id || param("new") ? <Opened key={id} id={id} lateness={lateness} /> : <List />;
}

/** Explore sends a query here in the parameter add, and it joins the last row. */
function withAdded(dashboard: Dashboard): Dashboard {
  const rows = dashboard.rows?.length ? dashboard.rows : [{}];
  const added = param("add") ? [newPanel(param("add"), param("view"))] : [];
  return { ...dashboard, rows: rows.with(-1, { ...rows.at(-1), panels: [...(rows.at(-1)!.panels ?? []), ...added] }) };
}

/** An empty id opens a new dashboard. */
function Opened({ id, lateness }: { id: string; lateness: number }) {
  const blank = { id, etag: "", dashboard: { title: "New dashboard" } };
  const live = useLive(id, 0, async (signal) => (id ? load(id, signal) : blank));
  const [error] = useErrorBoundary();
  if (error) {
    return (
      <Notice tone="bad" title="This dashboard's JSON has a mistake">
        {error.message}
      </Notice>
    );
  }
  return (
    <Await live={live}>
      {(loaded) => (
        <Board {...{ loaded, lateness }} begun={!id || param("add") ? withAdded(loaded.dashboard) : undefined} />
      )}
    </Await>
  );
}

function List() {
  const live = useLive("list", 30, list);
  const [importing, setImporting] = useState(false);
  return (
    <>
      <div class="row">
        <h1>{param("add") ? "Add it to which dashboard?" : "Dashboards"}</h1>
        <span class="spacer" />
        <button class="import" onClick={() => setImporting(true)}>
          Import
        </button>
        <Link class="button primary" to={here({ new: 1 })}>
          New dashboard
        </Link>
      </div>
      {live.value?.stale && <Stale />}
      <Await live={live}>
        {({ data }) =>
          data.length === 0 ? (
            <Empty title="This tenant has no dashboards">
              <p>Start a new one, or import the JSON of one that you have, such as Node Exporter Full.</p>
            </Empty>
          ) : (
            <Panel title={plural(data.length, "dashboard")} note="Last saved">
              <div class="listing">
                {data
                  .toSorted((a, b) => a.title.localeCompare(b.title))
                  .map(({ id, title, saved_at }) => (
                    <Link to={here({ id })}>
                      {title} <span class="muted number">{clock(saved_at)}</span>
                    </Link>
                  ))}
              </div>
            </Panel>
          )
        }
      </Await>
      {importing && <Import close={() => setImporting(false)} />}
    </>
  );
}

function tryToConvert(text: string): Imported | Error {
  try {
    return convert(JSON.parse(text));
  } catch (error) {
    return error as Error;
  }
}

function Import({ close }: { close: () => void }) {
  const [text, setText] = useState("");
  const outcome = useMemo(() => text && tryToConvert(text), [text]);
  return (
    <Dialog title="Import a dashboard" close={close} closing="Cancel">
      <input
        type="file"
        accept=".json"
        aria-label="File"
        onChange={(e) => e.currentTarget.files?.[0]?.text().then(setText)}
      />
      <textarea
        rows={4}
        placeholder="Or paste its JSON here"
        aria-label="JSON"
        onInput={(e) => setText(e.currentTarget.value)}
      />
      {outcome instanceof Error ? (
        <Notice tone="bad" title="Not a dashboard">
          {outcome.message}
        </Notice>
      ) : (
        outcome && <Report {...outcome} />
      )}
    </Dialog>
  );
}

function Report({ dashboard, leftOut }: Imported) {
  const { run, busy, failure } = useAction();
  const { title, rows = [], variables = [] } = dashboard;
  const save = useSave();
  const accept = () =>
    run(
      (tenant) => save(tenant, unsaved(dashboard)),
      ({ id }) => go(page("/dashboards", { id })),
    );
  return (
    <>
      <Notice tone={leftOut.size > 0 ? "warn" : "good"} title={title}>
        {plural(rows.flatMap((row) => row.panels ?? []).length, "panel")} in {plural(rows.length, "row")}, and{" "}
        {plural(variables.length, "variable")}.{" "}
        {leftOut.size > 0 ? "This is left out:" : "Nothing is left out but details of style."}
        {[...leftOut].map(([what, places]) => (
          <span class="left-out">
            <b>{what}</b> <span class="muted">{[...places].join(", ")}</span>
          </span>
        ))}
      </Notice>
      <Refused failure={failure} />
      <button class="primary add save" disabled={busy} onClick={accept}>
        Save and open
      </button>
    </>
  );
}
