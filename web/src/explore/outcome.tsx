import { useMemo } from "preact/hooks";
import { Link, here } from "../address";
import { clock, count, quantity, span } from "../format";
import { Graph } from "../graph/graph";
import { Heatmap } from "../graph/heatmap";
import { ask, columnOf, gridOf, remarksOf, type Result, type Series, type Value } from "../graph/result";
import { useLive } from "../live";
import { Await, Empty, Incomplete, Notice, SeriesName, Status } from "../parts";

/** What all the queries of a page share. */
export interface Settings {
  range: number;
  end: number;
  step: number;
  /** The most series that are fetched for one query. */
  most: number;
}

/** Beyond this a tab takes seconds to draw them. */
export const maxSeries = 8000;

/** One query's answer, and how far it can be trusted. */
export function Outcome({
  id,
  query,
  view,
  settings,
}: {
  id: string;
  query: string;
  view: string;
  settings: Settings;
}) {
  const { range, end, step, most } = settings;
  const instant = view === "table";
  const live = useLive(JSON.stringify([query, instant, settings]), end ? 0 : Math.max(5, range / 500), (signal) =>
    ask(query, gridOf(range, end, step), instant, most, signal),
  );
  return (
    <Await live={live}>
      {(result) => {
        const { answer, series } = result;
        const { complete } = answer.tidemark;
        return (
          <>
            <Incomplete answer={answer} />
            {result.cut && (
              <Notice tone="warn" title={`Only the first ${count(series.length)} series`}>
                There are more. Narrow the query, or aggregate it.{" "}
                {most < maxSeries && <Link to={here({ series: most * 4 })}>Fetch up to {count(most * 4)}</Link>}
              </Notice>
            )}
            {!instant && view !== "heatmap" && series.some((s) => s.histograms) && (
              <Notice tone="quiet" title="Histograms are not lines">
                Pick Heatmap, or wrap the query in histogram_quantile, histogram_avg or histogram_count.
              </Notice>
            )}
            {remarksOf(answer).map((text) => (
              <Notice tone={text.startsWith("late:") ? "warn" : "quiet"} title="Note">
                {text}
              </Notice>
            ))}
            <section class={complete ? "panel" : "panel partial"}>
              <header>
                <Trust result={result} />
                <span class="muted">
                  {count(series.length)} series · {!instant && `step ${span(step)} · `}
                  {count(live.took * 1000)} ms
                </span>
              </header>
              {series.length === 0 ? (
                <Empty title={complete ? "No series match" : "No series match in the data that could be read"} />
              ) : instant ? (
                <Table series={series} />
              ) : view === "heatmap" ? (
                <Heatmap series={series} grid={result.grid} watermark={answer.tidemark.watermark} />
              ) : (
                <Lines id={id} result={result} stacked={view === "stacked"} />
              )}
            </section>
          </>
        );
      }}
    </Await>
  );
}

function Lines({ id, result: { answer, series, grid }, stacked }: { id: string; result: Result; stacked: boolean }) {
  const lines = useMemo(
    () => series.map((s) => ({ labels: s.metric, values: columnOf(s, grid), format: quantity, stacked })),
    [series, stacked],
  );
  return <Graph id={id} lines={lines} grid={grid} trust={answer.tidemark} legend={["min", "mean", "max", "last"]} />;
}

function Trust({ result: { answer, grid } }: { result: Result }) {
  const { complete, watermark } = answer.tidemark;
  const filling = watermark
    ? `Data after ${clock(watermark)} may still be on its way.`
    : "Any of the data may still be on its way.";
  return (
    <span class="row">
      <Status tone={complete ? "good" : "bad"}>{complete ? "Complete" : "Incomplete"}</Status>
      <span class="muted">
        {!complete
          ? "Values may be wrong at any time, even before the watermark."
          : watermark >= grid.end
            ? "All of it is before the watermark."
            : filling}
      </span>
    </span>
  );
}

function Table({ series }: { series: Series[] }) {
  const text = (v: Value) => (typeof v === "string" ? v : `count ${v.count}, sum ${v.sum}`);
  const lines = ({ value, histogram, values = [], histograms = [] }: Series) => {
    const instant = value ?? histogram;
    return instant ? [text(instant[1])] : [...values, ...histograms].map(([t, v]) => `${text(v)} at ${clock(t)}`);
  };
  return (
    <table>
      <thead>
        <tr>
          <th>Series</th>
          <th class="number">Value</th>
        </tr>
      </thead>
      <tbody>
        {series.map((s) => (
          <tr>
            <td>
              <SeriesName labels={s.metric} />
            </td>
            <td class="number mono">{lines(s).join("\n")}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
