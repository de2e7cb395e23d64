import { call, now, type Answer, type Labels } from "../api";

type Sample<V> = [time: number, value: V];
type Bucket = [rule: number, lower: string, upper: string, count: string];
type Histogram = { count: string; sum: string; buckets?: Bucket[] };
export type Value = string | Histogram;

export interface Series {
  metric: Labels;
  value?: Sample<string>;
  values?: Sample<string>[];
  histogram?: Sample<Histogram>;
  histograms?: Sample<Histogram>[];
}

type Data =
  { resultType: "vector" | "matrix"; result: Series[] } | { resultType: "scalar" | "string"; result: Sample<string> };

/** The times at which a query is evaluated. */
export interface Grid {
  start: number;
  end: number;
  step: number;
}

export interface Result {
  query: string;
  answer: Answer<unknown>;
  series: Series[];
  /** Whether there are more series than these. */
  cut: boolean;
  grid: Grid;
}

export const steps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600];

/** The most steps that the API takes, less room for rounding. */
export const maxSteps = 10_800;

/** A step that gives a graph of the range up to 500 points. */
export const stepFor = (range: number) => steps.find((s) => range / s <= 500) ?? Math.ceil(range / 500);

/** An end of 0 is now. */
export function gridOf(range: number, end: number, step: number): Grid {
  end ||= now();
  // Whole steps keep the lines from shivering as time moves on.
  return { start: Math.floor((end - range) / step) * step, end, step };
}

export const timesOf = ({ start, end, step }: Grid) =>
  Array.from({ length: Math.floor((end - start) / step) + 1 }, (_, i) => start + i * step);

export const indexOf = (grid: Grid, time: number) => Math.round((time - grid.start) / grid.step);

/** Reads a value as Prometheus writes it. */
export const numberOf = (text: string) => +text.replace("Inf", "Infinity");

/** A series' value at each time of the grid: null where it has none that can be shown, which by default means drawn. */
export function columnOf(series: Series, grid: Grid, canShow = (value: number) => isFinite(value)) {
  const column = timesOf(grid).map((): number | null => null);
  for (const [t, v] of series.values ?? []) if (canShow(numberOf(v))) column[indexOf(grid, t)] = numberOf(v);
  return column;
}

// A browser opens six connections to a host. A dashboard's queries must leave some for the watermark.
let freeSlots = 4;
const waiting: (() => void)[] = [];

async function inTurn<T>(work: () => Promise<T>) {
  if (freeSlots > 0) freeSlots--;
  else await new Promise<void>((begin) => waiting.push(begin));
  return work().finally(() => (waiting.length > 0 ? waiting.shift()!() : freeSlots++));
}

/** Runs a query over a grid, or only at its end, and keeps so many series at most. */
export async function ask(
  query: string,
  grid: Grid,
  instant: boolean,
  most: number,
  signal: AbortSignal,
): Promise<Result> {
  const [path, when] = instant ? ["query", { time: grid.end }] : ["query_range", grid];
  const answer = await inTurn(() => call<Answer<Data>>(`/api/v1/${path}`, signal, { query, limit: most + 1, ...when }));
  const { data } = answer;
  const series =
    data.resultType === "vector" || data.resultType === "matrix"
      ? data.result
      : [{ metric: {}, value: data.result as Sample<string> }];
  return { query, answer, series: series.slice(0, most), cut: series.length > most, grid };
}

/** Joins what some answers say of how far they can be trusted. */
export const worstOf = (answers: Answer<unknown>[]): Answer<unknown> => ({
  ...answers[0],
  warnings: [...new Set(answers.flatMap((a) => a.warnings ?? []))],
  infos: [...new Set(answers.flatMap((a) => a.infos ?? []))],
  tidemark: { ...answers[0].tidemark, complete: answers.every((a) => a.tidemark.complete) },
});

/** Like ask, for a grid of any number of steps. The answer is as trustworthy as the worst of its parts. */
export async function askInParts(query: string, grid: Grid, most: number, signal: AbortSignal): Promise<Result> {
  const next = grid.start + maxSteps * grid.step;
  if (next > grid.end) return ask(query, grid, false, most, signal);
  const parts = [
    await ask(query, { ...grid, end: next - grid.step }, false, most, signal),
    await askInParts(query, { ...grid, start: next }, most, signal),
  ];
  const joined = new Map<string, Series>();
  for (const { metric, values = [], histograms = [] } of parts.flatMap((part) => part.series)) {
    const key = JSON.stringify(metric);
    const before = joined.get(key);
    joined.set(key, {
      metric,
      values: [...(before?.values ?? []), ...values],
      histograms: [...(before?.histograms ?? []), ...histograms],
    });
  }
  const answer = worstOf(parts.map((part) => part.answer));
  const cut = joined.size > most || parts.some((part) => part.cut);
  return { query, answer, series: [...joined.values()].slice(0, most), cut, grid };
}

/** An answer's warnings and notes, except those that the pages show in a way of their own. */
export const remarksOf = ({ warnings = [], infos = [] }: Answer<unknown>) =>
  [...new Set([...warnings, ...infos])].filter((w) => !/^(incomplete:|results truncated)/.test(w));
