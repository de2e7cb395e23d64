import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { Editor } from "../explore/editor";
import { duration, seconds, span } from "../format";
import { statisticNames, type Statistic } from "../graph/line";
import { units } from "../graph/units";
import { Check, Dialog, DurationInput, Input, NumberInput, Select } from "../forms";
import { Notice, type Tone } from "../parts";
import { isOverTime, type View } from "./data";
import { checkShape, columns, panelTypes, type Dashboard, type Panel, type Query, type Variable } from "./model";
import { Tile } from "./tile";
import { isQuery, sharedName, type Resolved } from "./variables";

const within = (most: number, value = 1) => Math.min(most, Math.max(1, Math.round(value)));
const listed = (values: string[]) => Object.fromEntries(values.map((value) => [value, value]));

export const repeatOptions = (scope: Resolved[]) => ({ "": "Nothing", ...listed(scope.map((r) => r.variable.name)) });

interface PanelProps {
  panel: Panel;
  scope: Resolved[];
  view: View;
  set: (panel: Panel) => void;
  close: () => void;
}

export function PanelForm({ panel, scope, view, set, close }: PanelProps) {
  const change = (changes: Partial<Panel>) => set({ ...panel, ...changes });
  const { queries = [] } = panel;
  const changeQuery = (i: number, changes: Partial<Query>) =>
    change({ queries: queries.with(i, { ...queries[i], ...changes }) });
  return (
    <Dialog title="Panel" close={close}>
      <div class="tiles">
        <Tile panel={{ ...panel, width: columns, height: 7 }} scope={scope} view={view} />
      </div>
      <div class="fields">
        <Input label="Title" value={panel.title} set={(title) => change({ title })} />
        <Select
          label="Shown as"
          value={panel.type}
          options={panelTypes}
          set={(type) => change({ type: type as Panel["type"] })}
        />
        <Input label="Unit" list="units" value={panel.unit} set={(unit) => change({ unit: unit || undefined })} />
        <NumberInput label="Decimals" value={panel.decimals} set={(decimals) => change({ decimals })} />
        <NumberInput label="Minimum" value={panel.min} set={(min) => change({ min })} />
        <NumberInput label="Maximum" value={panel.max} set={(max) => change({ max })} />
        <NumberInput
          label={`Width, of ${columns}`}
          value={panel.width}
          set={(width) => change({ width: within(columns, width) })}
        />
        <NumberInput label="Height" value={panel.height} set={(height) => change({ height: within(40, height) })} />
        <Select
          label="Repeat for"
          value={panel.repeat}
          options={repeatOptions(scope)}
          set={(repeat) => change({ repeat })}
        />
        {panel.type === "timeseries" && <GraphFields panel={panel} change={change} />}
        {!isOverTime(panel) && <FigureFields panel={panel} change={change} />}
        <datalist id="units">
          {Object.keys(units).map((unit) => (
            <option value={unit} />
          ))}
        </datalist>
      </div>
      {queries.map((query, i) => (
        <div class="row controls">
          <div class="field wide">
            <span class="muted small">Query {i + 1}</span>
            <Editor field template query={query.expr} run={(expr) => expr !== query.expr && changeQuery(i, { expr })} />
          </div>
          <Input
            label="Legend"
            placeholder="{{instance}}"
            value={query.legend}
            set={(legend) => changeQuery(i, { legend })}
          />
          {!isOverTime(panel) && (
            <Check label="Instant" on={query.instant} set={(instant) => changeQuery(i, { instant })} />
          )}
          <button class="quiet-button" aria-label="Remove this query" onClick={() => set(withoutQuery(panel, i))}>
            ×
          </button>
        </div>
      ))}
      <button class="add" onClick={() => change({ queries: [...queries, { expr: "" }] })}>
        Add a query
      </button>
      <AsJSON summary="The panel's JSON, with its overrides" value={panel} set={set} />
    </Dialog>
  );
}

/** Overrides name queries by their index, so those of the later queries move up with them. */
const withoutQuery = (panel: Panel, i: number): Panel => ({
  ...panel,
  queries: panel.queries?.toSpliced(i, 1),
  overrides: panel.overrides
    ?.filter((o) => o.query !== i)
    .map((o) => ((o.query ?? 0) > i ? { ...o, query: o.query! - 1 } : o)),
});

type FieldsProps = { panel: Panel; change: (changes: Partial<Panel>) => void };

function GraphFields({ panel: { stacked, shares, legend }, change }: FieldsProps) {
  const legends = { none: undefined, names: [], statistics: ["min", "mean", "max", "last"] } satisfies Record<
    string,
    Panel["legend"]
  >;
  return (
    <>
      <Select
        label="Stacking"
        value={shares ? "shares" : stacked ? "stacked" : ""}
        options={{ "": "None", stacked: "Stacked", shares: "Shares of 100%" }}
        set={(how) => change({ stacked: how !== "", shares: how === "shares" })}
      />
      <Select
        label="Legend shows"
        value={legend?.length ? "statistics" : legend ? "names" : "none"}
        options={{ none: "Nothing", names: "Names", statistics: "Statistics" }}
        set={(kind) => change({ legend: legends[kind as keyof typeof legends] })}
      />
    </>
  );
}

function FigureFields({ panel: { reduce = "last", thresholds = [] }, change }: FieldsProps) {
  const threshold = (label: string, tone: Tone) => {
    const set = (from?: number) => {
      const others = thresholds.filter((t) => t.tone !== tone || t.from === undefined);
      const all = from === undefined ? others : [...others, { from, tone }];
      change({ thresholds: all.sort((a, b) => (a.from ?? -Infinity) - (b.from ?? -Infinity)) });
    };
    return <NumberInput label={label} value={thresholds.findLast((t) => t.tone === tone)?.from} set={set} />;
  };
  return (
    <>
      <Select
        label="Value"
        value={reduce}
        options={listed(statisticNames)}
        set={(name) => change({ reduce: name as Statistic })}
      />
      {threshold("Amber from", "warn")}
      {threshold("Red from", "bad")}
    </>
  );
}

interface SettingsProps {
  dashboard: Dashboard;
  set: (dashboard: Dashboard) => void;
  close: () => void;
}

export function SettingsForm({ dashboard, set, close }: SettingsProps) {
  const change = (changes: Partial<Dashboard>) => set({ ...dashboard, ...changes });
  const { variables = [] } = dashboard;
  return (
    <Dialog title="Settings" close={close}>
      <div class="row controls">
        <Input
          wide
          label="Title"
          value={dashboard.title}
          set={(title) => change({ title: title || dashboard.title })}
        />
        <DurationInput
          label="Opens on the last"
          value={span(dashboard.range ?? 3600)}
          set={(text) => duration(text) !== undefined && change({ range: seconds(text) || undefined })}
        />
        <DurationInput
          label="Points arrive every"
          placeholder="15s"
          value={dashboard.interval}
          set={(interval) => duration(interval) !== undefined && change({ interval })}
        />
      </div>
      <h3>Variables</h3>
      {variables.map((variable, i) => (
        <div class="row controls">
          <VariableFields
            variable={variable}
            shared={variable.name === sharedName(variables)}
            set={(changes) => change({ variables: variables.with(i, { ...variable, ...changes }) })}
          />
          <button
            class="quiet-button"
            aria-label="Remove this variable"
            onClick={() => change({ variables: variables.toSpliced(i, 1) })}
          >
            ×
          </button>
        </div>
      ))}
      <button
        class="add"
        onClick={() => change({ variables: [...variables, { name: `variable${variables.length + 1}` }] })}
      >
        Add a variable
      </button>
      <AsJSON summary="The whole dashboard's JSON, to copy or change" value={dashboard} set={set} />
    </Dialog>
  );
}

function VariableFields({
  variable,
  shared,
  set,
}: {
  variable: Variable;
  shared: boolean;
  set: (changes: Partial<Variable>) => void;
}) {
  const setOptions = (text: string) =>
    set(
      isQuery(text)
        ? { query: text, options: undefined }
        : { query: undefined, options: text ? text.split(/\s*,\s*/) : undefined },
    );
  return (
    <>
      <Input
        label="Name"
        mistake={!variable.name ? "needed" : shared ? "used twice" : ""}
        value={variable.name}
        set={(name) => set({ name: name.replace(/\W/g, "") })}
      />
      <Input
        wide
        label="Options"
        placeholder="label_values(up, job), or a list like 1m, 5m"
        value={variable.query ?? variable.options?.join(", ")}
        set={setOptions}
      />
      <Check label="Several" on={variable.multi} set={(multi) => set({ multi })} />
      <Check label="All" on={variable.all !== undefined} set={(on) => set({ all: on ? "" : undefined })} />
    </>
  );
}

/** Whatever the fields leave out can be changed here. */
function AsJSON<T>({ summary, value, set }: { summary: string; value: T; set: (value: T) => void }) {
  const [mistake, setMistake] = useState("");
  const area = useRef<HTMLTextAreaElement>(null);
  const mark = (mistake: string) => {
    area.current!.setCustomValidity(mistake);
    setMistake(mistake);
  };
  const reset = () => {
    area.current!.value = JSON.stringify(value, null, 2);
    mark("");
  };
  useLayoutEffect(reset, [value]);
  const parse = () => {
    try {
      const parsed = JSON.parse(area.current!.value);
      checkShape(parsed);
      set(parsed);
      mark("");
    } catch (error) {
      mark((error as Error).message);
    }
  };
  return (
    <>
      <details>
        <summary class="muted">{summary}</summary>
        <textarea ref={area} rows={18} spellcheck={false} aria-label="JSON" onChange={parse} />
      </details>
      {mistake && (
        <Notice tone="bad" title="The JSON has a mistake">
          {mistake} <button onClick={reset}>Undo this edit</button>
        </Notice>
      )}
    </>
  );
}
