// What a panel shows: the answers to its queries, as named and styled lines.

import type { Labels } from "../api";
import { seconds } from "../format";
import type { Line } from "../graph/line";
import {
  ask,
  columnOf,
  gridOf,
  numberOf,
  remarksOf,
  stepFor,
  worstOf,
  type Grid,
  type Result,
  type Series,
} from "../graph/result";
import { formatter } from "../graph/units";
import { regexOf, type Override, type Panel } from "./model";
import { inQuery, inText, matcherHints, type Resolved } from "./variables";

/** What all the panels of a page share. */
export interface View {
  range: number;
  end: number;
  /** The seconds between a series' points, unless the panel says otherwise. */
  interval: number;
  /** How far the watermark is behind while nothing holds it. */
  lateness: number;
}

export interface Data {
  grid: Grid;
  series: Series[];
  lines: (Line & { query: number })[];
  /** These two are the worst of the panel's answers. */
  complete: boolean;
  watermark: number;
  cut: boolean;
  remarks: string[];
  /** Advice on queries that cannot match what their variables stand for. */
  hints: string[];
}

export const maxSeries = 500;

export const isOverTime = ({ type }: Panel) => type === "timeseries" || type === "heatmap";

export async function fetchResults(panel: Panel, scope: Resolved[], view: View, signal: AbortSignal) {
  const interval = seconds(inText(panel.interval ?? "", scope)) || view.interval;
  const grid = gridOf(view.range, view.end, Math.max(stepFor(view.range), Math.ceil(interval)));
  const queries = (panel.queries ?? []).filter((q) => q.expr);
  return Promise.all(
    queries.map(async (q) => {
      const get = (instant: boolean) => ask(inQuery(q.expr, scope, grid, interval), grid, instant, maxSeries, signal);
      if (isOverTime(panel) || q.instant || (panel.reduce ?? "last") !== "last")
        return get(!!q.instant && !isOverTime(panel));
      return withPresent(...(await Promise.all([get(false), get(true)])));
    }),
  );
}

/**
 * The last whole step of a long range is up to hours old, so a panel's last value is asked for apart. The range only
 * gives the series that have ended, whose `value` is then NaN.
 */
function withPresent(range: Result, present: Result): Result {
  const keyOf = (s: Series) => JSON.stringify(s.metric);
  const all = new Map(range.series.map((s): [string, Series] => [keyOf(s), { ...s, value: [range.grid.end, "NaN"] }]));
  for (const s of present.series) all.set(keyOf(s), { ...all.get(keyOf(s)), ...s });
  return {
    ...range,
    answer: worstOf([range.answer, present.answer]),
    series: [...all.values()].slice(0, maxSeries),
    cut: range.cut || present.cut || all.size > maxSeries,
  };
}

const legendOf = (format: string, labels: Labels) =>
  format.replace(/\{\{\s*(.+?)\s*\}\}/g, (_, name) => labels[name] ?? "");

function lineOf(panel: Panel, query: number, series: Series, grid: Grid, scope: Resolved[]) {
  const { metric: labels, value } = series;
  const { legend = "" } = panel.queries!.filter((q) => q.expr)[query] ?? {};
  const name = legendOf(inText(legend, scope), labels);
  const applies = (o: Override) => (o.query ?? query) === query && regexOf(o.match ?? "").test(name);
  const own: Override = Object.assign({}, ...(panel.overrides ?? []).filter(applies));
  // An infinity cannot be drawn, but it can be read.
  const canShow = (v: number) => (isOverTime(panel) ? isFinite(v) : !isNaN(v));
  const number = formatter(own.unit ?? panel.unit, panel.decimals);
  return {
    name,
    stacked: panel.stacked,
    filled: panel.filled,
    ...own,
    labels,
    query,
    values: [
      ...(series.values || !value ? columnOf(series, grid, canShow) : []),
      ...(value ? [isNaN(numberOf(value[1])) ? null : numberOf(value[1])] : []),
    ],
    format: (v: number) => panel.mappings?.[v] ?? (isFinite(v) ? number(v) : `${v}`.replace("Infinity", "∞")),
  };
}

/** There must be at least one result. */
export function dataOf(panel: Panel, results: Result[], scope: Resolved[]): Data {
  const [{ grid }] = results;
  const lines = results.flatMap(({ series }, query) => series.map((s) => lineOf(panel, query, s, grid, scope)));
  return {
    grid,
    series: results.flatMap((r) => r.series),
    lines: lines.filter((line) => !line.hidden),
    complete: results.every((r) => r.answer.tidemark.complete),
    watermark: Math.min(...results.map((r) => r.answer.tidemark.watermark)),
    cut: results.some((r) => r.cut),
    hints: [...new Set(panel.queries!.flatMap((q) => matcherHints(q.expr ?? "", scope)))],
    // PromQL's hints are for whoever writes a query, who sees them in Explore.
    remarks: [...new Set(results.flatMap((r) => remarksOf(r.answer)))].filter((r) => !r.startsWith("PromQL info")),
  };
}
