import type { ComponentChildren, RefObject } from "preact";
import { useErrorBoundary, useMemo, useRef } from "preact/hooks";
import { Link, page } from "../address";
import { clock, count, sentence, span } from "../format";
import { Graph } from "../graph/graph";
import { Heatmap } from "../graph/heatmap";
import { useLive } from "../live";
import { Status } from "../parts";
import { dataOf, fetchResults, maxSeries, type Data, type View } from "./data";
import { Bars, Gauges, Numbers, Table } from "./figures";
import { columns, slowestRefresh, viewOf, type Panel } from "./model";
import { inText, valuesOf, type Resolved } from "./variables";

/** Resolves once an element is on the screen, or nearly. */
const onScreen = (element: RefObject<HTMLElement | null>) =>
  new Promise<void>((resolve) => {
    const observer = new IntersectionObserver(
      (entries) => {
        if (!entries.some((entry) => entry.isIntersecting)) return;
        observer.disconnect();
        resolve();
      },
      { rootMargin: "300px" },
    );
    if (element.current) observer.observe(element.current);
  });

interface Props {
  panel: Panel;
  scope: Resolved[];
  view: View;
  /** Tells it from other panels of its title in the address. */
  place?: string;
  /** The buttons for editing it. */
  children?: ComponentChildren;
}

/** One panel. It runs its queries only while it is on the screen. */
export function Tile({ panel, scope, view, place = "", children }: Props) {
  const element = useRef<HTMLElement>(null);
  const { queries = [], type, interval } = panel;
  const values = scope.map((r) => r.mistake ?? valuesOf(r));
  const key = JSON.stringify([queries, type, interval, view.range, view.end, view.interval, values]);
  const every = view.end ? 0 : Math.min(slowestRefresh, Math.max(15, view.range / 500));
  const live = useLive(
    key,
    every,
    (signal) => fetchResults(panel, scope, view, signal),
    () => onScreen(element),
    (results) => results.some((r) => !r.answer.tidemark.complete),
  );
  const { value: results, failure } = live;
  const data = useMemo(() => (results?.length ? dataOf(panel, results, scope) : undefined), [results, panel]);
  const title = inText(panel.title ?? "", scope);
  const views = queries.filter((q) => q.expr).map((q) => viewOf(panel, q));
  const width = Math.min(columns, panel.width);
  return (
    <section
      ref={element}
      class={`panel tile ${type} ${data?.complete === false ? "partial" : ""} ${width <= columns / 4 ? "slim" : ""}`}
      style={{ "--width": width, "--height": panel.height }}
    >
      <div class="title" title={[title, panel.description].filter(Boolean).join("\n\n")}>
        {results?.length && !children ? (
          <Link
            to={page("/", {
              query: results.map((r) => r.query),
              view: views.some(Boolean) ? views : "",
              range: view.range,
              end: view.end || "",
            })}
          >
            {title}
          </Link>
        ) : (
          <span>{title}</span>
        )}
      </div>
      {children}
      <div class={failure && data ? "body stale" : "body"}>
        {data ? (
          <Figure id={title + place} panel={panel} data={data} />
        ) : failure ? (
          <p class="message bad toned">{sentence(failure.message)}</p>
        ) : (
          results && <p class="message muted">No query</p>
        )}
      </div>
      <footer>
        {data && failure ? (
          <span title={failure.message}>
            <Status tone="bad">Not updated since {clock(live.at)}</Status>
          </span>
        ) : (
          data && <Mark data={data} behind={live.at - live.took - data.watermark} lateness={view.lateness} />
        )}
      </footer>
    </section>
  );
}

/** A watermark moves a second at a time, and is read a little later. */
const slack = 5;

/** Says how far the panel can be trusted. */
function Mark({ data, behind, lateness }: { data: Data; behind: number; lateness: number }) {
  const { complete, watermark, grid, cut, remarks, hints, lines } = data;
  const settled = watermark >= grid.end;
  const held = !settled && behind > lateness + slack;
  const meaning = !complete
    ? "Some of the data could not be read. Values may be wrong at any time."
    : settled
      ? "All of it is before the watermark."
      : `Data after ${watermark ? `${clock(watermark)}, the watermark,` : "any time"} may still be on its way.`;
  return (
    <>
      <span class="mark" title={meaning}>
        {!complete ? (
          <Status tone="bad">Incomplete</Status>
        ) : held ? (
          <Status tone="warn">
            {watermark ? (
              <>
                <i>watermark </i>held {span(behind)}
              </>
            ) : (
              "no watermark"
            )}
          </Status>
        ) : (
          <Status tone="good">
            {settled ? (
              "Complete"
            ) : (
              <>
                <i>watermark </i>
                {clock(watermark)}
              </>
            )}
          </Status>
        )}
      </span>
      {cut && <span class="warn toned">only the first {count(maxSeries)} series of a query</span>}
      {lines.length > 0 &&
        hints.map((hint) => (
          <span class="warn toned" title={hint}>
            {hint}
          </span>
        ))}
      {remarks.length > 0 && (
        <span class="remarks" title={remarks.join("\n")}>
          {remarks.some((r) => r.startsWith("late:"))
            ? "some series are late"
            : remarks[0].startsWith("estimate:")
              ? "an estimate"
              : remarks[0]}
        </span>
      )}
    </>
  );
}

function Figure({ id, panel, data }: { id: string; panel: Panel; data: Data }) {
  // The JSON may have been written by hand, and one bad panel should not take the others with it.
  const [error] = useErrorBoundary();
  if (error) return <p class="message bad toned">This panel's JSON has a mistake: {error.message}</p>;
  if (data.lines.length === 0) return <p class="message muted">{["No data", ...data.hints.slice(0, 1)].join(". ")}</p>;
  const { unit, min, max, shares, axisLabel, legend } = panel;
  if (min !== undefined && max !== undefined && min >= max)
    return <p class="message bad toned">This panel's minimum must be below its maximum.</p>;
  switch (panel.type) {
    case "heatmap":
      return <Heatmap series={data.series} grid={data.grid} watermark={data.watermark} unit={unit} />;
    case "stat":
      return <Numbers panel={panel} lines={data.lines} />;
    case "gauge":
      return <Gauges panel={panel} lines={data.lines} />;
    case "bargauge":
      return <Bars panel={panel} lines={data.lines} />;
    case "table":
      return <Table panel={panel} lines={data.lines} />;
    default:
      return (
        <Graph
          id={id}
          lines={data.lines}
          grid={data.grid}
          trust={data}
          {...{ unit, min, max, shares, axisLabel, legend }}
        />
      );
  }
}
