import { Link, go, here, page, param } from "../address";
import { clock, count } from "../format";
import { Check, Input } from "../forms";
import { useGet } from "../live";
import { Await, Panel, Warnings } from "../parts";
import { TenantTabs } from "./tabs";

interface Metrics {
  statsCollectedSince: number;
  records: {
    metricName: string;
    queryRequestsCount: number;
    seriesCount?: number;
    ruleGroups?: string[];
    dashboards?: string[];
  }[];
  warnings?: string[];
}

/** Shows what uses each metric, and so what dropping it would break. */
export function CostPage() {
  const [part, unused] = [param("part"), !param("all")];
  const search = new URLSearchParams({ match_pattern: part, le: unused ? "0" : "", limit: "500" });
  const live = useGet<Metrics>(`/api/v1/status/metric_names_stats?${search}`, 0);
  return (
    <>
      <TenantTabs />
      <div class="row">
        <Input label="Name contains" value={part} set={(part) => go(here({ part }))} />
        <Check label="Only those that nothing uses" on={unused} set={(on) => go(here({ all: on ? "" : "1" }))} />
        <span class="spacer" />
        <Link to={page("/manage")}>Drop some, or keep them for less time</Link>
      </div>
      <Await live={live}>
        {({ records, warnings, statsCollectedSince }) => (
          <>
            <Warnings warnings={warnings} />
            <Panel
              title={unused ? "Unused metrics" : "Metrics"}
              note={`queries are counted since ${clock(statsCollectedSince)}`}
            >
              <table class="listing uses">
                <thead>
                  <tr>
                    <th>Metric</th>
                    <th class="number">Series</th>
                    <th class="number">Queries</th>
                    <th>Rule groups</th>
                    <th>Dashboards</th>
                  </tr>
                </thead>
                <tbody>
                  {records.map((m) => (
                    <tr key={m.metricName}>
                      <td class="mono">{m.metricName}</td>
                      <td class="number">{m.seriesCount ? count(m.seriesCount) : "–"}</td>
                      <td class="number">{count(m.queryRequestsCount)}</td>
                      <td class="mono">{m.ruleGroups?.join(", ")}</td>
                      <td class="mono">{m.dashboards?.join(", ")}</td>
                    </tr>
                  ))}
                </tbody>
              </table>
            </Panel>
          </>
        )}
      </Await>
    </>
  );
}
