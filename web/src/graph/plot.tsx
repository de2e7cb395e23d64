import type { ComponentChildren, RefObject } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { go, here } from "../address";
import { clock } from "../format";
import type { Grid } from "./result";
import "./graph.css";

export const axis: uPlot.Axis = {
  stroke: "#71818c",
  font: '11px "IBM Plex Mono"',
  grid: { stroke: "#71818c22", width: 1 },
  ticks: { show: false },
  size: (_, labels) => 20 + 6.7 * Math.max(4, ...(labels ?? []).map((label) => label?.length ?? 0)),
};

const timeAxis: uPlot.Axis = {
  ...axis,
  size: 28,
  space: 90,
  values: (_, ticks) => ticks.map((t) => clock(t).replace(/^\d{4}-|(?<=:\d\d):00$/g, "")),
};

/** Where the pointer is: the index of the time, the value on the vertical axis, and the nearest line. */
export interface Pointer {
  at: number;
  y: number;
  near: number;
}

interface Props {
  grid: Grid;
  watermark: number;
  data: uPlot.AlignedData;
  /** The chart is made anew, from options, whenever shape changes. */
  shape: unknown;
  options: () => Pick<uPlot.Options, "series" | "scales" | "bands" | "plugins"> & { y: uPlot.Axis };
  tip: (pointer: Pointer) => ComponentChildren;
  chart?: RefObject<uPlot | null>;
}

function zoom(u: uPlot) {
  const [from, to] = [u.select.left, u.select.left + u.select.width].map((x) => u.posToVal(x, "x"));
  if (to > from) go(here({ range: Math.ceil(to - from), end: Math.round(to) }));
}

/** A canvas over time, hatched after the watermark. It fills the space that it is given, and a drag zooms in. */
export function Plot({ grid, watermark, data, shape, options, tip, chart }: Props) {
  const host = useRef<HTMLDivElement>(null);
  const own = useRef<uPlot | null>(null);
  const plot = chart ?? own;
  const [area, setArea] = useState({});
  const [cursor, setCursor] = useState({ at: -1, y: 0, left: 0, top: 0, right: false });
  const [near, setNear] = useState(-1);

  useLayoutEffect(() => {
    const size = () => ({ width: host.current!.clientWidth, height: host.current!.clientHeight });
    const { y, ...rest } = options();
    const hooks: uPlot.Hooks.Arrays = {
      setSize: [
        ({ over: { style } }) =>
          setArea({ left: style.left, top: style.top, width: style.width, height: style.height }),
      ],
      setCursor: [
        (u) => {
          const { idx, left = 0, top = 0 } = u.cursor;
          setCursor({ at: idx ?? -1, y: u.posToVal(top, "y"), left, top, right: left > u.over.clientWidth / 2 });
        },
      ],
      setSeries: [(_, i) => setNear((i ?? 0) - 1)],
      setSelect: [zoom],
    };
    const u = new uPlot(
      {
        ...size(),
        ...rest,
        hooks,
        padding: [24, 16, 0, 0],
        legend: { show: false },
        focus: { alpha: 0.25 },
        cursor: { y: false, focus: { prox: 30 }, points: { one: true }, drag: { setScale: false, dist: 8 } },
        axes: [timeAxis, y],
      },
      undefined,
      host.current!,
    );
    plot.current = u;
    const resizes = new ResizeObserver(() => u.setSize(size()));
    resizes.observe(host.current!);
    return () => {
      resizes.disconnect();
      u.destroy();
    };
  }, [shape]);

  useLayoutEffect(() => {
    plot.current!.setData(data, false);
    plot.current!.setScale("x", { min: grid.start, max: grid.end });
  }, [data, shape]);

  const filling = Math.min(1, (grid.end - watermark) / (grid.end - grid.start));
  const said = cursor.at >= 0 && tip({ ...cursor, near });
  return (
    <div class="graph">
      <div class="canvas" ref={host} />
      <div class="area" style={area}>
        {filling > 0 && (
          <div class={filling > 0.6 ? "filling wide" : "filling"} style={{ width: `${filling * 100}%` }}>
            <span>watermark {watermark ? clock(watermark) : "unknown"}</span>
            <em>still filling in</em>
          </div>
        )}
        {said && (
          <div class={cursor.right ? "tip right" : "tip"} style={{ left: `${cursor.left}px`, top: `${cursor.top}px` }}>
            {said}
          </div>
        )}
      </div>
    </div>
  );
}
