// Ranks the tenants by what they have used.

import { Link, go, here, page, param } from "../address";
import { now, request } from "../api";
import { count, moment, plural, quantity } from "../format";
import { Input, Refused } from "../forms";
import { useAction, useLive } from "../live";
import { useMay } from "../rights";
import { Await, Bar, Empty, Warnings } from "../parts";

export const clusterPages = { "/cluster": "Nodes", "/tenants": "Tenants" };

export const ClusterTabs = () =>
  useMay()("admin") && (
    <div class="row tabs">
      {Object.entries(clusterPages).map(([to, name]) => (
        <Link to={page(to)} current={to === location.pathname}>
          {name}
        </Link>
      ))}
    </div>
  );

const columns = {
  active_series: "Most series",
  points: "Points",
  queries: "Queries",
  points_read: "Points read",
  processor_seconds: "Processor s",
  rule_processor_seconds: "By rules",
};
type Column = keyof typeof columns;

type Cost = Record<Column, number> & { tenant: string; share: number; share_of: string; complete: boolean };

interface Costs {
  from: string;
  to: string;
  counted: number;
  tenants: Cost[];
  warnings?: string[];
}

const periods = { hour: "This hour", day: "24 hours", week: "7 days", month: "This month", last: "Last month" };

/** Months are those of UTC. Without an end, a range runs until now. */
function rangeOf(period: string): Record<string, string> {
  const today = new Date(now() * 1000);
  const month = (back: number) => new Date(Date.UTC(today.getUTCFullYear(), today.getUTCMonth() - back)).toISOString();
  if (period === "last") return { from: month(1), to: month(0) };
  if (period === "month") return { from: month(0) };
  const seconds = period === "hour" ? 5 : (period === "week" ? 7 : 1) * 86400;
  return { from: `${Math.floor(now() - seconds)}` };
}

export function TenantsPage() {
  const [period, sort, prefix] = [param("period") || "day", param("sort") || "share", param("prefix")];
  const path = (more: Record<string, string>) =>
    `/admin/usage/range?${new URLSearchParams({ ...rangeOf(period), sort, prefix, ...more })}`;
  const live = useLive<Costs>(`${period} ${sort} ${prefix}`, 60, async (signal) =>
    (await request(path({ top: "100" }), { signal })).json(),
  );
  const { run, busy, failure } = useAction();
  const download = async () => {
    const href = URL.createObjectURL(await (await request(path({ format: "csv" }))).blob());
    Object.assign(document.createElement("a"), { href, download: "usage.csv" }).click();
  };
  return (
    <>
      <ClusterTabs />
      <div class="row controls">
        <div class="choice">
          {Object.entries(periods).map(([id, name]) => (
            <Link to={here({ period: id })} current={id === period}>
              {name}
            </Link>
          ))}
        </div>
        <span class="spacer" />
        <Input label="Name begins with" value={prefix} set={(prefix) => go(here({ prefix }))} />
        <button class="csv" disabled={busy} onClick={() => run(download)}>
          Download CSV
        </button>
      </div>
      <Refused failure={failure} />
      <Await live={live}>
        {(costs) => (
          <>
            <Warnings warnings={costs.warnings} />
            {costs.tenants.length > 0 ? <Ranking tenants={costs.tenants} sort={sort} /> : <Empty title="No tenant" />}
            <p class="muted">
              {count(costs.tenants.length)} of {plural(costs.counted, "tenant")}, from{" "}
              {moment(Date.parse(costs.from) / 1000)} until {moment(Date.parse(costs.to) / 1000)}. A tenant's share is
              its largest part of all series, points, points read or processor time.
            </p>
          </>
        )}
      </Await>
    </>
  );
}

function Ranking({ tenants, sort }: { tenants: Cost[]; sort: string }) {
  const heading = (id: string, name: string, isNumber = false) => (
    <th
      class={isNumber ? "number" : ""}
      aria-sort={id !== sort ? undefined : id === "tenant" ? "ascending" : "descending"}
    >
      <button class={id} onClick={() => go(here({ sort: id }))}>
        {name}
      </button>
    </th>
  );
  return (
    <section class="panel">
      <table class="costs">
        <thead>
          <tr>
            {heading("tenant", "Tenant")}
            {heading("share", "Share")}
            <th />
            {Object.entries(columns).map(([id, name]) => heading(id, name, true))}
          </tr>
        </thead>
        <tbody>
          {tenants.map((t) => (
            <tr key={t.tenant}>
              <td class="mono">
                <Link to={page("/tenant", { tenant: t.tenant })}>{t.tenant}</Link>
                {!t.complete && <span class="warn toned"> too low</span>}
              </td>
              <td class="share">
                <Bar share={t.share} />
              </td>
              <td class="muted">
                {t.share > 0 && `${(100 * t.share).toFixed(1)}% of ${t.share_of.replace("_", " ")}`}
              </td>
              {(Object.keys(columns) as Column[]).map((id) => (
                <td class="number">
                  {id.endsWith("seconds") ? t[id].toFixed(2) : t[id] < 1e6 ? count(t[id]) : quantity(t[id])}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}
