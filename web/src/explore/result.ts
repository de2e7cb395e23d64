import { call, now, type Answer, type Labels } from "../api";

type Sample<V> = [time: number, value: V];
type Histogram = { count: string; sum: string };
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

export interface Result {
  answer: Answer<unknown>;
  series: Series[];
  /** Whether there are more series than these. */
  cut: boolean;
  start: number;
  end: number;
  step: number;
}

const steps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600];
const maxPoints = 500;

/** Runs a query over the range that ends at end, or at that instant if the range is 0. An end of 0 is now. */
export async function ask(query: string, range: number, end: number, signal: AbortSignal): Promise<Result> {
  end ||= now();
  const step = steps.find((s) => range / s <= maxPoints) ?? Math.ceil(range / maxPoints);
  // Whole steps keep the lines from shivering as time moves on.
  const start = Math.floor((end - range) / step) * step;
  const most = range ? 100 : 1000;
  const [path, when] = range ? ["query_range", { start, end, step }] : ["query", { time: end }];
  const answer = await call<Answer<Data>>(`/api/v1/${path}`, signal, { query, limit: most + 1, ...when });
  const { data } = answer;
  const series =
    data.resultType === "vector" || data.resultType === "matrix"
      ? data.result
      : [{ metric: {}, value: data.result as Sample<string> }];
  return { answer, series: series.slice(0, most), cut: series.length > most, start, end, step };
}
