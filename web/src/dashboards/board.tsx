import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { Link, go, here, numberParam, page, params } from "../address";
import { Failure, isOutage, unlessMissing } from "../api";
import { seconds, sentence } from "../format";
import { gridOf, stepFor } from "../graph/result";
import { TimeControls } from "../graph/time";
import { useLeavingGuard } from "../leaving";
import { useAction, useLive } from "../live";
import { Refused } from "../forms";
import { Await, Empty, Notice } from "../parts";
import { SettingsForm } from "./forms";
import type { Dashboard, Row } from "./model";
import { Pickers, ShortOptions } from "./pickers";
import { RowOf, editorOf } from "./rows";
import { Conflict, load, remove, unsaved, useSave, type Versioned } from "./store";
import { resolve, sharedName, type Resolved } from "./variables";

interface Props {
  loaded: Versioned;
  /** Changes to start editing with. */
  begun?: Dashboard;
  lateness: number;
}

/** A dashboard, and the editing of it. Changes stay in a draft until they are saved. */
export function Board({ loaded, begun, lateness }: Props) {
  const [saved, setSaved] = useState(loaded);
  const [draft, setDraft] = useState(begun);
  const { value: again } = useLive(`${saved.stale}`, saved.stale ? 3 : 0, async (signal) =>
    saved.stale ? load(saved.id, signal) : undefined,
  );
  // A draft keeps the version that it began from, so that saving it cannot replace an edit that it has not seen.
  useEffect(() => void (again && !again.stale && setSaved(draft ? { ...saved, stale: false } : again)), [again]);
  const dashboard = draft ?? saved.dashboard;
  const { variables = [], rows = [] } = dashboard;
  const range = numberParam("range") || dashboard.range || 3600;
  const view = { range, end: numberParam("end"), interval: seconds(dashboard.interval ?? "") || 15, lateness };
  const key = JSON.stringify([variables, variables.map((v) => params(`var-${v.name}`)), range, view.end]);
  const live = useLive(key, view.end ? 0 : 60, (signal) =>
    resolve(variables, gridOf(range, view.end, stepFor(range)), signal),
  );
  // The pickers stay as they were while their options are fetched again, so that an open list does not close.
  const shown = useRef<Resolved[]>([]);
  shown.current = live.value ?? shown.current;
  const setRows = draft && ((rows: Row[]) => setDraft({ ...draft, rows }));

  return (
    <>
      <div class="row">
        <h1>
          <Link class="muted" to={page("/dashboards")}>
            Dashboards /
          </Link>{" "}
          {dashboard.title}
        </h1>
        <span class="spacer" />
        {draft ? (
          <Editing {...{ saved, setSaved, draft, setDraft }} />
        ) : (
          <button class="edit" onClick={() => setDraft(saved.dashboard)}>
            Edit
          </button>
        )}
      </div>
      {saved.stale && <Stale />}
      <div class="row controls">
        <Pickers scope={shown.current} />
        <span class="spacer" />
        <TimeControls range={range} end={view.end} />
      </div>
      <Await live={live}>
        {(scope) => (
          <>
            <ShortOptions scope={scope} />
            {rows.length === 0 && !draft && <Empty title="This dashboard has no panels" />}
            {rows.map((row, i) => (
              <RowOf
                key={`${i} ${row.collapsed}`}
                index={i}
                {...{ row, scope, view }}
                edit={setRows && editorOf(rows, i, setRows)}
              />
            ))}
          </>
        )}
      </Await>
      {setRows && (
        <button class="add" onClick={() => setRows([...rows, { title: "New row" }])}>
          Add a row
        </button>
      )}
    </>
  );
}

export const Stale = () => (
  <Notice tone="warn" title="The latest edits may be missing.">
    Too few of the nodes that keep this tenant's dashboards answer. Nothing can be saved until they are back.
  </Notice>
);

interface EditingProps {
  saved: Versioned;
  setSaved: (saved: Versioned) => void;
  draft: Dashboard;
  setDraft: (draft?: Dashboard) => void;
}

function Editing({ saved, setSaved, draft, setDraft }: EditingProps) {
  const [settingsOpen, setSettingsOpen] = useState(false);
  const { run, busy, failure } = useAction();
  // What was edited during a save would be lost when that ends the draft.
  useLayoutEffect(() => {
    const main = document.querySelector("main")!;
    main.inert = busy;
    return () => void (main.inert = false);
  }, [busy]);
  const dropGuard = useLeavingGuard(draft !== saved.dashboard);
  const leave = (id: string) => {
    dropGuard();
    setDraft(undefined);
    go(id ? here({ id, new: "", add: "", view: "" }) : page("/dashboards"), "replaceState");
  };
  const save = useSave();
  const store = (version: Versioned) =>
    run(
      async (tenant) => {
        if (draft.variables?.some((v) => !v.name))
          throw new Failure(400, "a variable has no name; give it one in Settings");
        const name = sharedName(draft.variables);
        if (name) throw new Failure(400, `two variables are named ${name}; rename one in Settings`);
        return save(tenant, version);
      },
      (stored) => {
        setSaved(stored);
        leave(stored.id);
      },
    );
  const edited = { ...saved, dashboard: draft };
  // After a conflict, or a save whose answer was lost, the version that was opened may no longer be the saved one.
  const discard = () =>
    failure instanceof Conflict || (isOutage(failure) && saved.id)
      ? run(
          () => load(saved.id).catch(unlessMissing),
          (theirs) => {
            if (isOutage(failure) && theirs && theirs.etag !== saved.etag)
              alert(
                "The dashboard has been saved since you opened it, perhaps by your last try. This is that version.",
              );
            if (theirs) setSaved(theirs);
            leave(theirs?.id ?? "");
          },
        )
      : leave(saved.id);
  const erase = (version: Versioned) =>
    run(
      (tenant) => remove(tenant, version),
      () => leave(""),
    );
  // Each choice is for the version that the user was told of, so a still later one is a conflict again.
  const choices = ({ refused, theirs }: Conflict) =>
    refused === "deletion" ? (
      <button class="insist" onClick={() => erase(theirs!)}>
        Delete it with their changes
      </button>
    ) : (
      <>
        <button class="copy" onClick={() => store(unsaved({ ...draft, title: `${draft.title} (copy)` }))}>
          Save mine as a copy
        </button>
        <button class="insist" onClick={() => store({ ...edited, etag: theirs?.etag ?? "" })}>
          {theirs ? "Replace theirs" : "Bring it back as mine"}
        </button>
      </>
    );
  return (
    <>
      {saved.id && (
        <button onClick={() => confirm(`Delete “${saved.dashboard.title}” for everyone?`) && erase(saved)}>
          Delete
        </button>
      )}
      <button class="settings-button" onClick={() => setSettingsOpen(true)}>
        Settings
      </button>
      <button
        class="discard"
        onClick={() => (draft === saved.dashboard || confirm("Discard your changes?")) && discard()}
      >
        Discard
      </button>
      <button class="primary save" disabled={busy} onClick={() => store(edited)}>
        Save
      </button>
      {failure && (
        <div class="whole">
          {failure instanceof Conflict ? (
            <Notice tone="bad" title={`${sentence(failure.message)}.`}>
              Your {failure.refused} has not been carried out.
              <span class="row actions">{choices(failure)}</span>
            </Notice>
          ) : (
            <Refused failure={failure} />
          )}
        </div>
      )}
      {settingsOpen && <SettingsForm dashboard={draft} set={setDraft} close={() => setSettingsOpen(false)} />}
    </>
  );
}
