import { request } from "../api";
import { count, span } from "../format";
import { Refused } from "../forms";
import { useAction, useGet } from "../live";
import { Await, Panel, Warnings } from "../parts";
import { TenantTabs } from "./tabs";

const activePath = "/api/v1/status/active_queries";

interface Active {
  data: { id: string; duration: string; query: string; token?: string }[];
  warnings?: string[];
}

interface Top {
  topBySumDuration: {
    query: string;
    timeRangeSeconds: number;
    count: number;
    sumDurationSeconds: number;
    sumPoints: number;
  }[];
  warnings?: string[];
}

export const QueriesPage = () => (
  <>
    <TenantTabs />
    <Running />
    <Dearest />
  </>
);

function Running() {
  const live = useGet<Active>(activePath, 2);
  const { run, failure } = useAction();
  const stop = (id: string) => run((tenant) => request(`${activePath}/${id}`, { method: "DELETE" }, tenant));
  return (
    <Await live={live}>
      {({ data, warnings }) => (
        <>
          <Warnings warnings={warnings} />
          <Refused failure={failure} />
          <Panel title="Running" note={data.length === 0 && "none just now"}>
            <table class="listing running">
              <tbody>
                {data.map((q) => (
                  <tr key={q.id}>
                    <td class="mono">{q.query}</td>
                    <td class="muted">{q.token && `token ${q.token}`}</td>
                    <td class="number">{q.duration}</td>
                    <td>
                      <button onClick={() => stop(q.id)}>Stop</button>
                    </td>
                  </tr>
                ))}
              </tbody>
            </table>
          </Panel>
        </>
      )}
    </Await>
  );
}

function Dearest() {
  const live = useGet<Top>("/api/v1/status/top_queries?maxLifetime=1h", 10);
  return (
    <Await live={live}>
      {({ topBySumDuration, warnings }) => (
        <>
          <Warnings warnings={warnings} />
          <Panel title="Dearest" note="in the last hour; the setting blocked_queries keeps one from running">
            <table class="listing dearest">
              <thead>
                <tr>
                  <th>Query</th>
                  {["Range", "Runs", "Points", "Seconds in all"].map((name) => (
                    <th class="number">{name}</th>
                  ))}
                </tr>
              </thead>
              <tbody>
                {topBySumDuration.map((q) => (
                  <tr>
                    <td class="mono">{q.query}</td>
                    <td class="number">{span(q.timeRangeSeconds)}</td>
                    <td class="number">{count(q.count)}</td>
                    <td class="number">{count(q.sumPoints)}</td>
                    <td class="number">{q.sumDurationSeconds.toFixed(3)}</td>
                  </tr>
                ))}
              </tbody>
            </table>
          </Panel>
        </>
      )}
    </Await>
  );
}
