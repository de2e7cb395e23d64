import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { count } from "../format";
import { Check, Input, Select } from "../forms";
import { Notice } from "../parts";
import type { View } from "./data";
import { PanelForm, repeatOptions } from "./forms";
import { newPanel, type Panel, type Row } from "./model";
import { Tile } from "./tile";
import { inText, maxRepeats, repeated, type Resolved } from "./variables";

/** Changes one item of a list. */
interface ItemEditor<T> {
  set: (item: T) => void;
  remove: () => void;
  move: (by: number) => void;
}

export const editorOf = <T,>(list: T[], i: number, set: (list: T[]) => void): ItemEditor<T> => ({
  set: (item) => set(list.with(i, item)),
  remove: () => set(list.toSpliced(i, 1)),
  move: (by) => set(list.toSpliced(i, 1).toSpliced(Math.max(0, i + by), 0, list[i])),
});

function Arrange({ what, edit }: { what: "row" | "panel"; edit: Omit<ItemEditor<never>, "set"> }) {
  const button = (sign: string, label: string, act: () => void) => (
    <button class="quiet-button" title={label} aria-label={label} onClick={act}>
      {sign}
    </button>
  );
  return (
    <>
      {button(what === "row" ? "↑" : "‹", `Move this ${what} earlier`, () => edit.move(-1))}
      {button(what === "row" ? "↓" : "›", `Move this ${what} later`, () => edit.move(1))}
      {button("×", `Remove this ${what}`, edit.remove)}
    </>
  );
}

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
  index: number;
  scope: Resolved[];
  view: View;
  edit?: ItemEditor<Row>;
}

export function RowOf({ row, index, scope, view, edit }: RowProps) {
  const { scopes, omitted } = repeated(scope, row.repeat);
  if (edit) return <EditedRow {...{ row, index, view, edit }} scope={scopes[0]} />;
  return (
    <>
      {scopes.map((scope, i) => (
        <Section title={inText(row.title ?? "", scope)} collapsed={row.collapsed}>
          {row.panels?.map((panel, j) => {
            const { scopes, omitted } = repeated(scope, panel.repeat);
            return [
              ...scopes.map((scope, k) => <Tile {...{ panel, scope, view }} place={`-${index}.${i}.${j}.${k}`} />),
              <Omitted omitted={omitted} />,
            ];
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
function EditedRow({ row, index, scope, view, edit }: Required<RowProps>) {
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
        <Input wide label="Row" value={row.title} set={(title) => edit.set({ ...row, title })} />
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
          <Tile {...{ panel, view }} scope={once(panel)} place={`-${index}.0.${i}.0`}>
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
