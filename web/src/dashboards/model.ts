// A dashboard as it is saved. The cluster reads only its title. docs/ui.md describes the fields for users.

import type { Look } from "../graph/graph";
import type { Line, Statistic } from "../graph/line";
import type { Tone } from "../parts";

export interface Dashboard {
  title: string;
  /** The seconds that it shows when it is opened. */
  range?: number;
  /** How often its series get a point, like "15s". No step is shorter, and $__rate_interval covers four of these. */
  interval?: string;
  variables?: Variable[];
  rows?: Row[];
}

export interface Variable {
  name: string;
  label?: string;
  /** Its options come from a query like label_values(up, job), or are listed. With neither, it is typed in. */
  query?: string;
  options?: string[];
  /** Keeps the options that match, or their first group. */
  regex?: string;
  initial?: string[];
  multi?: boolean;
  /** If set, "All" is offered. It stands for this regular expression or, if that is empty, for every option. */
  all?: string;
  hidden?: boolean;
}

export interface Row {
  title?: string;
  collapsed?: boolean;
  /** The variable for each of whose values it is repeated. */
  repeat?: string;
  panels?: Panel[];
}

export const panelTypes = {
  timeseries: "Graph",
  heatmap: "Heatmap",
  stat: "Number",
  gauge: "Gauge",
  bargauge: "Bars",
  table: "Table",
};

/** The most seconds between two refreshes of a panel, however long its range. */
export const slowestRefresh = 60;

export const columns = 24;

export interface Panel extends Look {
  type: keyof typeof panelTypes;
  title?: string;
  description?: string;
  /** In columns, and in lines of the grid. Panels flow into the grid in order. */
  width: number;
  height: number;
  repeat?: string;
  queries?: Query[];
  interval?: string;
  decimals?: number;
  stacked?: boolean;
  filled?: boolean;
  /** How a series becomes one number. By default it is its last value. */
  reduce?: Statistic;
  /** In rising order. The first needs no from. */
  thresholds?: { from?: number; tone: Tone }[];
  /** Text that is shown in place of a value. */
  mappings?: Record<string, string>;
  overrides?: Override[];
  /** In a table, the heading of each label that has one. An empty one hides its column. */
  headings?: Record<string, string>;
}

export interface Query {
  expr: string;
  /** A series' name, like "{{instance}} in". */
  legend?: string;
  instant?: boolean;
}

/** Changes the series of one query, given by its index, or those whose names match a regular expression. */
export interface Override extends Pick<Line, "name" | "colour" | "stacked" | "below" | "dashed" | "filled"> {
  query?: number;
  match?: string;
  unit?: string;
  hidden?: boolean;
}

export const newPanel = (expr = "", view = ""): Panel => ({
  type: view === "heatmap" || view === "table" ? view : "timeseries",
  title: "New panel",
  width: columns / 2,
  height: 8,
  queries: [{ expr, instant: view === "table" || undefined }],
  stacked: view === "stacked" || undefined,
  legend: [],
});

/** The view in Explore that shows a query as its panel does. */
export function viewOf({ type, stacked }: Panel, { instant }: Query) {
  if (type === "timeseries") return stacked ? "stacked" : "";
  return type === "heatmap" ? type : instant ? "table" : "";
}

/** Throws if a dashboard or a panel has a shape that its editor could not show. */
export function checkShape(part: unknown, name = "the JSON") {
  if (typeof part !== "object" || !part || Array.isArray(part)) throw new Error(`${name} must be an object, like {…}`);
  for (const [key, value] of Object.entries(part)) {
    const ofObjects = ["variables", "rows", "panels", "queries", "thresholds", "overrides"].includes(key);
    if ((ofObjects || key === "options" || key === "initial") && !Array.isArray(value))
      throw new Error(`“${key}” must be a list, like […]`);
    if (ofObjects) for (const item of value) checkShape(item, `each of “${key}”`);
    if (["title", "name", "expr", "interval"].includes(key) && typeof value !== "string")
      throw new Error(`“${key}” must be text in quotes`);
  }
}

/** A regular expression from a dashboard. One that is not valid matches nothing. */
export function regexOf(source: string) {
  const [, body = source, flags] = source.match(/^\/(.*)\/(i?)[gms]*$/) ?? [];
  try {
    return new RegExp(body, flags);
  } catch {
    return /$./;
  }
}
