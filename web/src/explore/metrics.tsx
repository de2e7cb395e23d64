import { useState } from "preact/hooks";
import { Link, here, page, type Params } from "../address";
import { now, type Answer } from "../api";
import { selector } from "../format";
import { useGet } from "../live";
import { Await, Empty, Incomplete, Panel } from "../parts";

const maxListed = 300;

/** What there is to ask about. */
export function Metrics() {
  const [start] = useState(Math.round(now()) - 3600);
  const live = useGet<Answer<string[]>>(`/api/v1/label/__name__/values?limit=${maxListed}&start=${start}`, 10);
  const graphOf = (name: string): Params =>
    name.endsWith("_bucket")
      ? { query: `sum by (le) (rate(${selector(name)}[5m]))`, view: "heatmap" }
      : { query: /_(total|count|sum)$/.test(name) ? `sum(rate(${selector(name)}[5m]))` : `avg(${selector(name)})` };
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
                  <Link to={here(graphOf(name))} title={name}>
                    {name}
                  </Link>
                ))}
              </div>
            </Panel>
          ) : (
            answer.tidemark.complete && (
              <Empty title="This tenant has sent nothing in the last hour">
                <p>Pick another tenant above, or set up an agent for this one.</p>
                <Link class="button primary" to={page("/start")}>
                  Get started
                </Link>
              </Empty>
            )
          )}
        </>
      )}
    </Await>
  );
}
