import { useMemo, useRef } from "preact/hooks";
import type uPlot from "uplot";
import { go, here, param } from "../address";
import { clock } from "../format";
import { Legend } from "./legend";
import { LineName, colourOf, type Line, type Statistic } from "./line";
import { Plot, axis, type Pointer } from "./plot";
import { timesOf, type Grid } from "./result";
import { formatter, isBinary } from "./units";

export interface Look {
  unit?: string;
  min?: number;
  max?: number;
  /** Whether the stacked lines are drawn as shares of their sum. */
  shares?: boolean;
  axisLabel?: string;
  /** The legend's columns. Without this there is no legend. */
  legend?: Statistic[];
}

interface Props extends Look {
  /** Tells it from the page's other graphs in the address, which names the series that is picked. */
  id: string;
  lines: Line[];
  grid: Grid;
  trust: { complete: boolean; watermark: number };
}

/** How high each line is drawn at each time. The lines below the axis have a stack of their own. */
function heights(lines: Line[], times: number[], shares = false) {
  const stacked = lines.filter((l) => l.stacked);
  const totals = times.map((_, t) =>
    stacked.reduce((sum: number | null, l) => (l.values[t] === null ? sum : (sum ?? 0) + l.values[t]), null),
  );
  const tops = [times.map(() => 0), times.map(() => 0)];
  return lines.map(({ values, stacked, below }) =>
    values.map((value, t) => {
      const sign = below ? -1 : 1;
      if (!stacked) return value && sign * value;
      // A gap in one line must not cut a hole into those above it.
      if (totals[t] === null) return null;
      const top = tops[below ? 1 : 0];
      top[t] += (value ?? 0) / ((shares && totals[t]) || 1);
      return sign * top[t];
    }),
  );
}

/** Each stacked line is filled up to the one before it. */
function bands(lines: Line[]) {
  return lines.flatMap((line, i): uPlot.Band[] => {
    const under = line.stacked ? lines.findLastIndex((l, j) => j < i && l.stacked && !l.below === !line.below) : -1;
    return under < 0 ? [] : [{ series: [i + 1, under + 1], dir: line.below ? 1 : -1 }];
  });
}

/** The vertical range: a tenth beyond the data, but not across zero, and within the bounds that are given. */
function range(low: number, high: number, { min, max }: Look, fromZero: boolean): uPlot.Range.MinMax {
  if (fromZero) [low, high] = [Math.min(low, 0), Math.max(high, 0)];
  const margin = (high - low || Math.abs(high) || 10) / 10;
  const bottom = min ?? (low < 0 ? low - margin : Math.max(0, low - margin));
  return [bottom, max ?? Math.max(high, bottom) + margin];
}

/** Has as many decimals as it takes to tell the ticks apart. */
function tickLabels(ticks: number[], unit?: string) {
  const attempts = [undefined, 3, 4, 5, 6, 8].map((decimals) => ticks.map((v) => formatter(unit, decimals)(v)));
  return attempts.find((labels) => new Set(labels).size === labels.length) ?? attempts[0];
}

/** The indexes of a series' values that have no neighbour, and so would not show in a line. */
function isolated(u: uPlot, series: number) {
  const values = u.data[series] as (number | null)[];
  return values.flatMap((v, i) => (v !== null && values[i - 1] == null && values[i + 1] == null ? [i] : []));
}

function widthOf({ stacked, values }: Line, lines: number) {
  // A stacked line that is all zeros would be drawn on top of the one beneath it, and seem to have that one's value.
  if (stacked) return values.some(Boolean) ? 1 : 0;
  return lines > 100 ? 1 : 1.5;
}

const powersOfTwo = Array.from({ length: 70 }, (_, i) => 2 ** (i - 6));

export function Graph({ id, lines, grid, trust: { complete, watermark }, ...look }: Props) {
  const chart = useRef<uPlot | null>(null);
  const picked = param(`only-${id}`);
  const setPicked = (name: string) => go(here({ [`only-${id}`]: name }), "replaceState");
  const names = useMemo(() => lines.map((l) => JSON.stringify([l.name, l.labels])), [lines]);
  const only = names.indexOf(picked);
  const times = useMemo(() => timesOf(grid), [grid]);
  const drawn = useMemo(
    () =>
      lines
        .map((l, i) => ({ ...l, colour: colourOf(l, i), width: widthOf(l, lines.length) }))
        .filter((_, i) => only < 0 || only === i),
    [lines, only],
  );
  const shares = look.shares && only < 0;
  const data = useMemo((): uPlot.AlignedData => [times, ...heights(drawn, times, shares)], [drawn, times, shares]);

  const options = () => {
    const fromZero = drawn.some((l) => l.stacked || l.filled);
    const mirrored = drawn.some((l) => l.below);
    const bounds = shares ? { min: 0, max: 1 } : { ...look, min: mirrored && look.min === 0 ? undefined : look.min };
    return {
      y: {
        ...axis,
        ...(isBinary(look.unit) && !shares && { incrs: powersOfTwo }),
        ...(look.axisLabel && { label: look.axisLabel, labelFont: axis.font, labelSize: 22 }),
        values: (_, ticks) => tickLabels(ticks, shares ? "percentunit" : look.unit),
      } satisfies uPlot.Axis,
      scales: { y: { range: (_: uPlot, low: number, high: number) => range(low ?? 0, high ?? 0, bounds, fromZero) } },
      bands: bands(drawn),
      series: [
        {},
        ...drawn.map(({ colour, width, stacked, filled, dashed }) => ({
          stroke: colour,
          points: { show: false, filter: isolated, size: 4, fill: colour },
          width,
          dash: complete ? (dashed ? [14, 6] : []) : [5, 4],
          fill: stacked || filled ? `color-mix(in srgb, ${colour} ${stacked ? 35 : 10}%, transparent)` : undefined,
        })),
      ],
    };
  };
  const shape = useMemo(
    () =>
      JSON.stringify([complete, look, drawn.map((l) => [l.colour, l.width, l.stacked, l.filled, l.dashed, l.below])]),
    [complete, drawn, JSON.stringify(look)],
  );

  const tip = ({ at, near }: Pointer) => {
    const line = drawn[near];
    return (
      line?.values[at] != null && (
        <>
          <div class="row">
            <b>{line.format(line.values[at])}</b>
            <span class="muted">{clock(times[at])}</span>
          </div>
          <LineName line={line} />
        </>
      )
    );
  };
  return (
    <>
      <Plot {...{ grid, watermark, data, shape, options, tip, chart }} />
      {look.legend && (
        <Legend
          lines={lines}
          columns={look.legend}
          settled={times.findLastIndex((t) => t <= watermark) + 1}
          only={only}
          pick={(i) => setPicked(only === i ? "" : names[i])}
          point={(i) => only < 0 && chart.current!.setSeries(i === undefined ? null : i + 1, { focus: true })}
        />
      )}
    </>
  );
}
