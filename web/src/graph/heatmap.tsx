import { useMemo } from "preact/hooks";
import type uPlot from "uplot";
import { clock } from "../format";
import { Empty } from "../parts";
import { Plot, axis, type Pointer } from "./plot";
import { columnOf, indexOf, timesOf, type Grid, type Series } from "./result";
import { formatter } from "./units";

/** A bucket's count at each time, summed over all series. */
interface Bucket {
  lower: number;
  upper: number;
  counts: number[];
}

type Add = (lower: number, upper: number, at: number, count: number) => void;

const boundOf = (le: string) => (/^\+?Inf$/.test(le) ? Infinity : le === "-Inf" ? -Infinity : +le);

/** A classic histogram's series are cumulative. Each histogram is taken apart by itself, as their bounds may differ. */
function addClassic(series: Series[], grid: Grid, add: Add) {
  const histograms = new Map<string, { upper: number; column: (number | null)[] }[]>();
  for (const s of series) {
    const { le, ...others } = s.metric;
    if (!s.values || isNaN(boundOf(le))) continue;
    const key = JSON.stringify(others);
    histograms.set(key, [...(histograms.get(key) ?? []), { upper: boundOf(le), column: columnOf(s, grid) }]);
  }
  for (const buckets of histograms.values()) {
    buckets.sort((a, b) => a.upper - b.upper);
    timesOf(grid).forEach((_, at) => {
      let below = { upper: buckets[0].upper > 0 ? 0 : -Infinity, count: 0 };
      for (const { upper, column } of buckets) {
        const count = column[at];
        if (count === null) continue;
        add(below.upper, upper, at, Math.max(0, count - below.count));
        below = { upper, count };
      }
    });
  }
}

function bucketsOf(series: Series[], grid: Grid) {
  const found = new Map<string, Bucket>();
  const add: Add = (lower, upper, at, count) => {
    const key = `${lower} ${upper}`;
    const bucket = found.get(key) ?? { lower, upper, counts: timesOf(grid).map(() => 0) };
    bucket.counts[at] += count;
    found.set(key, bucket);
  };
  addClassic(series, grid, add);
  for (const [t, histogram] of series.flatMap((s) => s.histograms ?? []))
    for (const [, lower, upper, count] of histogram.buckets ?? [])
      add(boundOf(lower), boundOf(upper), indexOf(grid, t), +count);
  const buckets = [...found.values()];
  const bounds = [...new Set(buckets.flatMap((b) => [b.lower, b.upper]))].sort((a, b) => a - b);
  const peak = buckets.reduce((most, b) => b.counts.reduce((a, c) => Math.max(a, c), most), 0);
  return { buckets, bounds, peak };
}

/** The bounds are spaced evenly, so each bucket gets room however narrow it is. */
function paint(u: uPlot, { buckets, bounds, peak }: ReturnType<typeof bucketsOf>, { start, step }: Grid) {
  const { ctx, bbox } = u;
  const x = (at: number) => Math.max(bbox.left, Math.round(u.valToPos(start + at * step, "x", true)));
  const y = (bound: number) => Math.round(u.valToPos(bounds.indexOf(bound), "y", true));
  ctx.save();
  ctx.fillStyle = "#1799a6";
  for (const { lower, upper, counts } of buckets) {
    const [top, bottom] = [y(upper), y(lower)];
    counts.forEach((count, at) => {
      // The root keeps rare observations visible, and those are often the ones that matter.
      ctx.globalAlpha = count > 0 ? 0.06 + 0.94 * Math.sqrt(count / peak) : 0;
      ctx.fillRect(x(at - 1), top, x(at) - x(at - 1), bottom - top);
    });
  }
  ctx.restore();
}

interface Props {
  series: Series[];
  grid: Grid;
  watermark: number;
  unit?: string;
}

/** Shows how the observations of classic and native histograms are spread, over time. */
export function Heatmap({ series, grid, watermark, unit }: Props) {
  const shape = useMemo(() => bucketsOf(series, grid), [series, grid]);
  const data = useMemo((): uPlot.AlignedData => [timesOf(grid), timesOf(grid).map(() => null)], [grid]);
  const { buckets, bounds, peak } = shape;
  if (buckets.length === 0) {
    return (
      <Empty title="These are not histograms">
        <p>A heatmap needs native histograms, or series with an le label: sum by (le) (rate(…_bucket[5m])).</p>
      </Empty>
    );
  }
  const bound = (v: number) => formatter(unit)(v).replace("Infinity", "∞");
  const amount = formatter();
  const options = () => ({
    y: {
      ...axis,
      space: 22,
      incrs: [1, 2, 4, 8, 16, 32, 64, 128, 256, 512],
      values: (_, ticks) => ticks.map((i) => bound(bounds[i])),
    } satisfies uPlot.Axis,
    scales: { y: { range: (): uPlot.Range.MinMax => [0, Math.max(1, bounds.length - 1)] } },
    series: [{}, {}],
    plugins: [{ hooks: { draw: (u: uPlot) => paint(u, shape, grid) } }],
  });
  const tip = ({ at, y }: Pointer) => {
    const [lower, upper] = bounds.slice(Math.floor(y));
    return buckets
      .filter((b) => b.lower <= lower && upper <= b.upper)
      .map((b) => (
        <div class="row">
          <b>{amount(b.counts[at])}</b> from {bound(b.lower)} to {bound(b.upper)}
          <span class="muted">{clock(data[0][at])}</span>
        </div>
      ));
  };
  return (
    <>
      <Plot {...{ grid, watermark, data, shape, options }} tip={(pointer) => tip(pointer).length > 0 && tip(pointer)} />
      <div class="row muted small ramp">
        0 <span /> {amount(peak)} in a bucket
      </div>
    </>
  );
}
