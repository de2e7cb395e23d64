import { useState } from "preact/hooks";
import { Link, go, here, param, tenantID } from "../address";
import { now, type Answer } from "../api";
import { clock, count, moment, selector, span } from "../format";
import { useGet, useLive } from "../live";
import { Await, Empty, Incomplete, Notice, Panel, SeriesName, Status } from "../parts";
import { Editor } from "./editor";
import { Graph } from "./graph";
import { ask, type Result, type Series, type Value } from "./result";
import "./explore.css";

const ranges = [300, 900, 3600, 6 * 3600, 86400, 7 * 86400];

export function Explore() {
  const [runs, setRuns] = useState(0);
  const query = param("query");
  const table = param("view") === "table";
  const range = Math.max(0, Number(param("range"))) || 900;
  const end = Number(param("end")) || 0;
  const run = (query: string) => {
    if (query !== param("query")) go(here({ query }));
    else setRuns((n) => n + 1);
  };
  return (
    <>
      <Editor query={query} run={run} />
      {query ? (
        <>
          <Controls table={table} range={range} end={end} />
          <Outcome key={runs} query={query} range={table ? 0 : range} end={end} />
        </>
      ) : (
        <Metrics />
      )}
    </>
  );
}

function Controls({ table, range, end }: { table: boolean; range: number; end: number }) {
  const until = (t: number) => here({ end: t < now() ? Math.round(t) : "" });
  return (
    <div class="row">
      <div class="choice">
        <Link to={here({ view: "" })} current={!table}>
          Graph
        </Link>
        <Link to={here({ view: "table" })} current={table}>
          Table
        </Link>
      </div>
      <span class="spacer" />
      {!table && (
        <div class="choice">
          {[...new Set([...ranges, range])]
            .sort((a, b) => a - b)
            .map((r) => (
              <Link to={here({ range: r })} current={r === range}>
                {span(r)}
              </Link>
            ))}
        </div>
      )}
      <div class="choice">
        <Link to={until((end || now()) - range / 2)} title="Earlier">
          ‹
        </Link>
        {end > 0 && (
          <input
            type="datetime-local"
            step="1"
            aria-label="End"
            value={moment(end).replace(" ", "T")}
            onChange={(e) => go(until(Date.parse(e.currentTarget.value) / 1000), "replaceState")}
          />
        )}
        {end > 0 && (
          <Link to={until(end + range / 2)} title="Later">
            ›
          </Link>
        )}
        <Link to={here({ end: "" })} current={!end}>
          Live
        </Link>
      </div>
    </div>
  );
}

function Outcome({ query, range, end }: { query: string; range: number; end: number }) {
  const live = useLive(`${range} ${end} ${query}`, end ? 0 : Math.max(5, range / 500), (signal) =>
    ask(query, range, end, signal),
  );
  return (
    <Await live={live}>
      {(result) => {
        const { answer, series } = result;
        const { complete } = answer.tidemark;
        const remarks = [...(answer.warnings ?? []), ...(answer.infos ?? [])].filter(
          (w) => !/^(incomplete:|results truncated)/.test(w),
        );
        return (
          <>
            <Incomplete answer={answer} />
            {result.cut && (
              <Notice tone="warn" title={`Only the first ${count(series.length)} series`}>
                There are more. Narrow the query, or aggregate it.
              </Notice>
            )}
            {range > 0 && series.some((s) => s.histograms) && (
              <Notice tone="quiet" title="Histograms are not drawn">
                Wrap the query in histogram_quantile, histogram_avg or histogram_count.
              </Notice>
            )}
            {remarks.map((text) => (
              <Notice tone="quiet" title="Note">
                {text}
              </Notice>
            ))}
            <section class={complete ? "panel" : "panel partial"}>
              <header>
                <Trust result={result} />
                <span class="muted">
                  {count(series.length)} series · {range > 0 && `step ${span(result.step)} · `}
                  {count(live.took * 1000)} ms
                </span>
              </header>
              {series.length === 0 ? (
                <Empty title={complete ? "No series match" : "No series match in the partitions that answered"} />
              ) : range ? (
                <Graph
                  result={result}
                  zoom={(from, to) => go(here({ range: Math.ceil(to - from), end: Math.round(to) }))}
                />
              ) : (
                <Table series={series} />
              )}
            </section>
          </>
        );
      }}
    </Await>
  );
}

function Trust({ result: { answer, end } }: { result: Result }) {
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
          : watermark >= end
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

const maxListed = 300;

/** What there is to ask about. */
function Metrics() {
  const [start] = useState(Math.round(now()) - 3600);
  const live = useGet<Answer<string[]>>(`/api/v1/label/__name__/values?limit=${maxListed}&start=${start}`, 10);
  const graphOf = (name: string) =>
    name.endsWith("_bucket")
      ? `histogram_quantile(0.99, sum by (le) (rate(${selector(name)}[5m])))`
      : /_(total|count|sum)$/.test(name)
        ? `sum(rate(${selector(name)}[5m]))`
        : `avg(${selector(name)})`;
  return (
    <Await live={live}>
      {(answer) => (
        <>
          <Incomplete answer={answer} />
          {answer.data.length > 0 ? (
            <Panel
              title="Metrics of the last hour"
              note={
                answer.data.length === maxListed
                  ? `The first ${maxListed}; the editor completes all of them`
                  : "Pick one to start from"
              }
            >
              <div class="metrics">
                {answer.data.map((name) => (
                  <Link to={here({ query: graphOf(name) })} title={name}>
                    {name}
                  </Link>
                ))}
              </div>
            </Panel>
          ) : (
            answer.tidemark.complete && (
              <Empty title="This tenant has sent nothing in the last hour">
                <p>Pick another tenant above, or point a Prometheus here:</p>
                <pre>
                  {`remote_write:\n  - url: ${location.origin}/api/v1/write`}
                  {tenantID() && `\n    headers: {X-Scope-OrgID: "${tenantID()}"}`}
                </pre>
              </Empty>
            )
          )}
        </>
      )}
    </Await>
  );
}
