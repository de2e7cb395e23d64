import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { Link, go, here, numberParam, page, params } from "../address";
import { count, seconds } from "../format";
import { gridOf, stepFor } from "../graph/result";
import { TimeControls } from "../graph/time";
import { useAction, useLive } from "../live";
import { Check, Input, Refused, Select } from "../forms";
import { Await, Empty, Notice } from "../parts";
import type { View } from "./data";
import { PanelForm, SettingsForm, repeatOptions } from "./forms";
import { newPanel, type Dashboard, type Panel, type Row } from "./model";
import { Pickers, ShortOptions } from "./pickers";
import { remove, save, unsaved, type Versioned } from "./store";
import { Tile } from "./tile";
import { inText, maxRepeats, repeated, resolve, type Resolved } from "./variables";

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
  useEffect(() => {
    const warn = (e: Event) => draft !== saved.dashboard && e.preventDefault();
    addEventListener("beforeunload", warn);
    return () => removeEventListener("beforeunload", warn);
  }, [draft]);
  const leave = (id: string) => {
    setDraft(undefined);
    go(id ? here({ id, new: "", add: "", view: "" }) : page("/dashboards"), "replaceState");
  };
  const store = (version: Versioned, overwrite = false) =>
    run(async () => {
      setSaved(await save(version, overwrite));
      leave(version.id);
    });
  const edited = saved.id ? { ...saved, dashboard: draft } : unsaved(draft);
  const erase = () =>
    confirm(`Delete “${draft.title}” for everyone?`) && run(() => remove(saved).then(() => leave("")));
  return (
    <>
      {saved.id && <button onClick={erase}>Delete</button>}
      <button class="settings-button" onClick={() => setSettingsOpen(true)}>
        Settings
      </button>
      <button onClick={() => leave(saved.id)}>Discard</button>
      <button class="primary save" disabled={busy} onClick={() => store(edited)}>
        Save
      </button>
      {failure && (
        <div class="whole">
          {failure.status === 412 ? (
            <Notice tone="bad" title="Someone else has changed this dashboard since you opened it.">
              Nothing of theirs has been touched.
              <span class="row actions">
                <button class="copy" onClick={() => store(unsaved({ ...draft, title: `${draft.title} (copy)` }))}>
                  Save mine as a copy
                </button>
                <button onClick={() => store(edited, true)}>Replace theirs</button>
              </span>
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

/** Changes one item of a list. */
interface ItemEditor<T> {
  set: (item: T) => void;
  remove: () => void;
  move: (by: number) => void;
}

const editorOf = <T,>(list: T[], i: number, set: (list: T[]) => void): ItemEditor<T> => ({
  set: (item) => set(list.with(i, item)),
  remove: () => set(list.toSpliced(i, 1)),
  move: (by) => set(list.toSpliced(i, 1).toSpliced(Math.max(0, i + by), 0, list[i])),
});

const Arrange = ({ what, edit }: { what: string; edit: Omit<ItemEditor<never>, "set"> }) =>
  Object.entries({ "‹": () => edit.move(-1), "›": () => edit.move(1), "×": edit.remove }).map(([sign, act], i) => {
    const label = [`Move this ${what} earlier`, `Move this ${what} later`, `Remove this ${what}`][i];
    return (
      <button class="quiet-button" title={label} aria-label={label} onClick={act}>
        {sign}
      </button>
    );
  });

const Omitted = ({ omitted }: { omitted: number }) =>
  omitted > 0 && (
    <div class="whole">
      <Notice tone="warn" title={`Repeated for only the first ${maxRepeats} values`}>
        There are {count(omitted)} more. Pick fewer.
      </Notice>
    </div>
  );

interface RowProps {
  row: Row;
  scope: Resolved[];
  view: View;
  edit?: ItemEditor<Row>;
}

function RowOf({ row, scope, view, edit }: RowProps) {
  const { scopes, omitted } = repeated(scope, row.repeat);
  if (edit) return <EditedRow {...{ row, view, edit }} scope={scopes[0]} />;
  return (
    <>
      {scopes.map((scope) => (
        <Section title={inText(row.title ?? "", scope)} collapsed={row.collapsed}>
          {row.panels?.map((panel) => {
            const { scopes, omitted } = repeated(scope, panel.repeat);
            return [...scopes.map((scope) => <Tile {...{ panel, scope, view }} />), <Omitted omitted={omitted} />];
          })}
        </Section>
      ))}
      <Omitted omitted={omitted} />
    </>
  );
}

function Section({ title, collapsed, children }: { title: string; collapsed?: boolean; children: ComponentChildren }) {
  const [open, setOpen] = useState(!collapsed || !title);
  return (
    <div class="section">
      {title && (
        <button class="heading" aria-expanded={open} onClick={() => setOpen(!open)}>
          {title}
        </button>
      )}
      {open && <div class="tiles">{children}</div>}
    </div>
  );
}

/** While a dashboard is edited, what is repeated appears once. */
function EditedRow({ row, scope, view, edit }: Required<RowProps>) {
  const [opened, setOpened] = useState(-1);
  const { panels = [] } = row;
  const setPanels = (panels: Panel[]) => edit.set({ ...row, panels });
  const add = () => {
    setPanels([...panels, newPanel()]);
    setOpened(panels.length);
  };
  const once = (panel: Panel) => repeated(scope, panel.repeat).scopes[0];
  return (
    <div class="section">
      <div class="row controls">
        <Input label="Row" value={row.title} set={(title) => edit.set({ ...row, title })} />
        {scope.length > 0 && (
          <Select
            label="Repeat for"
            value={row.repeat}
            options={repeatOptions(scope)}
            set={(repeat) => edit.set({ ...row, repeat })}
          />
        )}
        <Check label="Closed at first" on={row.collapsed} set={(collapsed) => edit.set({ ...row, collapsed })} />
        <span class="spacer" />
        <button class="add-panel" onClick={add}>
          Add a panel
        </button>
        <Arrange what="row" edit={edit} />
      </div>
      <div class="tiles">
        {panels.map((panel, i) => (
          <Tile {...{ panel, view }} scope={once(panel)}>
            <div class="tools">
              <button class="quiet-button open" onClick={() => setOpened(i)}>
                Edit
              </button>
              <Arrange what="panel" edit={editorOf(panels, i, setPanels)} />
            </div>
          </Tile>
        ))}
      </div>
      {panels[opened] && (
        <PanelForm
          panel={panels[opened]}
          scope={once(panels[opened])}
          view={view}
          set={editorOf(panels, opened, setPanels).set}
          close={() => setOpened(-1)}
        />
      )}
    </div>
  );
}
