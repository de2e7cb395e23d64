// Turns the common dashboard JSON into a Dashboard, and lists what that has no place for.
// Details of style, such as the widths of lines, are dropped without a word. Whatever could change a reading is listed.

import { seconds } from "../format";
import { convertPanel } from "./import-panel";
import { columns, slowestRefresh, type Dashboard, type Row, type Variable } from "./model";

/** The format has no schema that all its versions follow, so it is read field by field. */
export type Foreign = any;

/** Records that something is left out. */
export type LeaveOut = (what: string) => void;

export interface Imported {
  dashboard: Dashboard;
  /** What is left out, and from which panels or variables. */
  leftOut: Map<string, Set<string>>;
}

export function convert(json: Foreign): Imported {
  const from = json?.dashboard ?? json;
  if ((from?.spec ?? from)?.elements)
    throw new Error(
      "It is in the format that has “elements” and “layout”. Export it in the classic format, with “panels”.",
    );
  if (typeof from?.title !== "string") throw new Error("It has no title.");
  const leftOut: Imported["leftOut"] = new Map();
  const isOwn = from.schemaVersion === undefined && !from.panels && !from.templating;
  if (isOwn && (from.rows ?? []).every((row: Foreign) => (row.panels ?? []).every((p: Foreign) => p.width)))
    return { dashboard: from, leftOut };

  const omitIn =
    (place: string): LeaveOut =>
    (what) =>
      leftOut.set(what, (leftOut.get(what) ?? new Set<string>()).add(place));
  for (const { title } of from.links ?? []) omitIn(title || "untitled")("Links");
  for (const { name, builtIn } of from.annotations?.list ?? []) if (!builtIn) omitIn(name)("Annotations");
  const range = from.time?.to === "now" ? seconds(`${from.time.from}`.replace("now-", "")) : 0;
  if (from.time && !range) omitIn(`${from.time.from} to ${from.time.to}`)("The time range");
  const refresh = seconds(`${from.refresh}`);
  if (refresh && refresh < slowestRefresh) omitIn(from.refresh)("The refresh interval, which goes by the time range");

  const variables = (from.templating?.list ?? []).flatMap((v: Foreign) => convertVariable(v, omitIn(v.name)) ?? []);
  const rows = rowsOf(from).map(({ title, collapsed, repeat, panels }): Row => ({
    title,
    collapsed: collapsed || undefined,
    repeat: repeat || undefined,
    panels: panels
      // An export may hold the copies that a repeat has made.
      .filter((p: Foreign) => !p.repeatPanelId)
      .flatMap((p: Foreign) => convertPanel(p, omitIn(p.title || "untitled")) ?? []),
  }));
  return { dashboard: { title: from.title, range: range || undefined, variables, rows }, leftOut };
}

const byPosition = (panels: Foreign[] = []) =>
  panels.toSorted((a, b) => a.gridPos?.y - b.gridPos?.y || a.gridPos?.x - b.gridPos?.x || 0);

/** A row is a panel that heads those after it, and holds them itself only while it is collapsed. Before 2018 it held them always. */
function rowsOf(from: Foreign): Foreign[] {
  if (!from.panels) {
    const pixelsPerLine = 32;
    return (from.rows ?? []).map((row: Foreign) => ({
      ...row,
      collapsed: row.collapse,
      panels: (row.panels ?? []).map((p: Foreign) => ({
        gridPos: { w: ((p.span ?? 6) * columns) / 12, h: (parseInt(row.height) || 250) / pixelsPerLine },
        ...p,
      })),
    }));
  }
  const rows: Foreign[] = [{ panels: [] }];
  for (const panel of byPosition(from.panels)) {
    if (panel.type === "row") rows.push({ ...panel, panels: byPosition(panel.panels) });
    else rows.at(-1).panels.push(panel);
  }
  return rows.filter((row) => (row.title || row.panels.length > 0) && !row.repeatPanelId);
}

function convertVariable(v: Foreign, omit: LeaveOut): Variable | undefined {
  const query: string = v.query?.query ?? v.query ?? "";
  const initial = [v.current?.value ?? []].flat().filter((value) => value !== "");
  const variable: Variable = {
    name: v.name,
    label: v.label || undefined,
    initial: initial.length > 0 ? initial : undefined,
    multi: v.multi || undefined,
    all: v.includeAll ? (v.allValue ?? "") : undefined,
    hidden: v.hide === 2 || undefined,
  };
  switch (v.type) {
    case "query":
      // Even numbers are the falling orders. Without a saved value, the order decides which option is shown first.
      if (v.sort > 0 && v.sort % 2 === 0) omit("The falling order of options");
      return { ...variable, query, regex: v.regex || undefined };
    case "interval":
    case "custom":
      if (v.auto) omit("The automatic interval");
      // An option may be written "text : value".
      if (query.includes(" : ")) omit("The names of options, which show their values");
      return {
        ...variable,
        options: query.split(/(?<!\\),/).map((o) => o.split(" : ").at(-1)!.trim().replaceAll("\\,", ",")),
      };
    case "constant":
      return { ...variable, initial: [query], hidden: true };
    case "textbox":
      return { ...variable, initial: variable.initial ?? [query] };
    case "datasource":
      return undefined; // The tenant is the only source.
    default:
      omit(`Variables of type ${v.type}`);
  }
}
