import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { clock, quantity } from "../format";
import { SeriesName } from "../parts";
import type { Result } from "./result";

// A canvas does not follow the theme, so these are legible on both.
const colours = [
  "#1799a6",
  "#e08a2b",
  "#7a6ff0",
  "#5aa545",
  "#d8609f",
  "#3f84e5",
  "#b39a1e",
  "#a9714b",
  "#8796a3",
  "#e0655a",
];
const colour = (i: number) => colours[i % colours.length];
const axis: uPlot.Axis = {
  stroke: "#71818c",
  font: '11px "IBM Plex Mono"',
  grid: { stroke: "#71818c22", width: 1 },
  ticks: { show: false },
};
const height = 380;

/** The times, then each series' values at them: null where it has none that can be drawn. */
function columns({ series, start, end, step }: Result) {
  const times = Array.from({ length: Math.floor((end - start) / step) + 1 }, (_, i) => start + i * step);
  const values = series.map((s) => {
    const column = times.map((): number | null => null);
    for (const [t, v] of s.values ?? []) if (isFinite(+v)) column[Math.round((t - start) / step)] = +v;
    return column;
  });
  return [times, ...values] as const;
}

type Zoom = (from: number, to: number) => void;

/** Draws the lines on a canvas, all of them or only one. It reports where the plotting area and the pointer are. */
function usePlot(result: Result, only: number, zoom: Zoom) {
  const data = useMemo(() => columns(result), [result]);
  const { complete } = result.answer.tidemark;
  const host = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot | null>(null);
  const [area, setArea] = useState({});
  const [cursor, setCursor] = useState({ at: -1, left: 0, top: 0, right: false });
  const [near, setNear] = useState(-1);

  useLayoutEffect(() => {
    const options: uPlot.Options = {
      width: host.current!.clientWidth,
      height,
      padding: [30, 16, 0, 0],
      legend: { show: false },
      focus: { alpha: 0.25 },
      cursor: { y: false, focus: { prox: 30 }, points: { one: true }, drag: { setScale: false, dist: 8 } },
      axes: [
        {
          ...axis,
          size: 34,
          space: 110,
          values: (_, ticks) => ticks.map((t) => clock(t).replace(/^\d{4}-|(?<=:\d\d):00$/g, "")),
        },
        { ...axis, size: 72, values: (_, ticks) => ticks.map(quantity) },
      ],
      series: [
        {},
        ...result.series.map((_, i) => ({
          stroke: colour(i),
          width: 1.5,
          dash: complete ? [] : [5, 4],
          show: only < 0 || only === i,
        })),
      ],
      hooks: {
        setSize: [
          ({ over: { style } }) =>
            setArea({ left: style.left, top: style.top, width: style.width, height: style.height }),
        ],
        setCursor: [
          ({ cursor: { idx, left = 0, top = 0 }, width }) =>
            setCursor({ at: idx ?? -1, left, top, right: left > width / 2 }),
        ],
        setSeries: [(_, i) => setNear((i ?? 0) - 1)],
        setSelect: [
          (u) =>
            u.select.width > 0 && zoom(u.posToVal(u.select.left, "x"), u.posToVal(u.select.left + u.select.width, "x")),
        ],
      },
    };
    const u = (plot.current = new uPlot(options, undefined, host.current!));
    const resizes = new ResizeObserver(() => u.setSize({ width: host.current!.clientWidth, height }));
    resizes.observe(host.current!);
    return () => {
      resizes.disconnect();
      u.destroy();
    };
  }, [result.series.length, complete, only]);

  useLayoutEffect(() => {
    plot.current!.setData([...data], false);
    plot.current!.setScale("x", { min: result.start, max: result.end });
  }, [data, only]);

  const focus = (i?: number) => plot.current!.setSeries(i === undefined ? null : i + 1, { focus: true });
  return { data, host, area, cursor, near, focus };
}

export function Graph({ result, zoom }: { result: Result; zoom: Zoom }) {
  const { series, start, end } = result;
  const { watermark } = result.answer.tidemark;
  const names = series.map((s) => JSON.stringify(s.metric));
  const [picked, setPicked] = useState("");
  const only = names.indexOf(picked);
  const { data, host, area, cursor, near, focus } = usePlot(result, only, zoom);
  const [times, ...values] = data;
  const filling = Math.min(1, (end - watermark) / (end - start));
  const shown = (i: number) => (cursor.at < 0 ? values[i].findLast((v) => v !== null) : values[i][cursor.at]);
  const text = (i: number) => (shown(i) == null ? "–" : quantity(shown(i)!));
  return (
    <>
      <div class="graph">
        <div ref={host} />
        <div class="area" style={area}>
          {filling > 0 && (
            <div class={filling > 0.6 ? "filling wide" : "filling"} style={{ width: `${filling * 100}%` }}>
              <span>watermark {watermark ? clock(watermark) : "unknown"}</span>
              <em>still filling in</em>
            </div>
          )}
          {cursor.at >= 0 && series[near] && (
            <div
              class={cursor.right ? "tip right" : "tip"}
              style={{ left: `${cursor.left}px`, top: `${cursor.top}px` }}
            >
              <div class="row">
                <b>{text(near)}</b>
                <span class="muted">{clock(times[cursor.at])}</span>
              </div>
              <SeriesName labels={series[near].metric} />
            </div>
          )}
        </div>
      </div>
      <div class="legend" onPointerLeave={() => focus()}>
        {series.map((s, i) => (
          <button
            class={only < 0 || only === i ? "" : "stale"}
            aria-pressed={only === i}
            title="Show only this series"
            onClick={() => setPicked(only === i ? "" : names[i])}
            onPointerEnter={() => focus(i)}
          >
            <span class="swatch" style={{ background: colour(i) }} />
            <SeriesName labels={s.metric} />
            <span class="mono">{text(i)}</span>
          </button>
        ))}
      </div>
    </>
  );
}
