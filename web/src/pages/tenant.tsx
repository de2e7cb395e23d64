import { useMemo, useRef } from "preact/hooks";
import { Link, here, page, param, tenantID } from "../address";
import { call, now, type Answer, type Tenant, type Watermark } from "../api";
import { bytes, count, labelName, plural, selector } from "../format";
import { useGet, useLive, type Live } from "../live";
import { Await, Bar, Empty, Incomplete, Panel } from "../parts";
import { SeriesLimit } from "./limit";
import { TenantTabs } from "./tabs";
import "./tenant.css";

type Ranks = { name: string; value: number }[];

interface Cardinality {
  seriesCountByMetricName: Ranks;
  seriesCountByLabelValuePair: Ranks;
  labelValueCountByLabelName: Ranks;
  newSeriesCountByMetricName: Ranks;
  newValueCountByLabelName: Ranks;
}

export function TenantPage({ live, watermark }: { live: Live<Tenant>; watermark?: Watermark }) {
  if (live.failure?.status === 404) {
    return (
      <Empty title={`There is no tenant “${tenantID() || "default"}” yet`}>
        <p>Its first write, rule or setting creates it. You can pick another above.</p>
        <Link to={page("/start")}>Get started</Link>
        <Link to={page("/manage")}>Settings and tokens</Link>
      </Empty>
    );
  }
  return (
    <Await live={live}>
      {(tenant) => (
        <>
          <TenantTabs />
          <SeriesLimit watermark={watermark} />
          <Overview tenant={tenant} at={live.at} />
        </>
      )}
    </Await>
  );
}

/** How fast a total has risen over the last minute that the page has watched it. */
function useRate(total: number, at: number) {
  const seen = useRef<{ total: number; at: number }[]>([]);
  return useMemo(() => {
    seen.current = [...seen.current.filter((s) => at - s.at < 62), { total, at }];
    const [first] = seen.current;
    return at > first.at ? Math.max(0, (total - first.total) / (at - first.at)) : undefined;
  }, [at]);
}

function settingText(value: unknown): string {
  if (Array.isArray(value)) return value.map(settingText).join(", ");
  if (typeof value !== "object") return typeof value === "number" ? value.toLocaleString("en") : `${value}`;
  return settingText(Object.entries(value ?? {}).map(([name, inner]) => `${name}=${settingText(inner)}`));
}

function Overview({ tenant, at }: { tenant: Tenant; at: number }) {
  const { id, usage, overridden, partition_ids, ...settings } = tenant;
  const rows = param("rows") === "100" ? 100 : 10;
  const census = useGet<Answer<Cardinality>>(`/api/v1/status/tsdb?limit=${rows}`, 15);
  // Usage leaves out partitions that have no leader, and would seem to leap when they are back.
  const whole = census.value?.tidemark.complete ?? true;
  return (
    <>
      <h1>
        {id}
        <small>
          {!whole && "at least "}
          {plural(usage.points, "point")} in {plural(partition_ids.length, "partition")}
          {usage.bytes > 0 && ` · ${bytes(usage.bytes)} in files`}
        </small>
      </h1>
      {census.value && <Incomplete answer={census.value} />}
      <section class={whole ? "panel meters" : "panel meters partial"} key={`${whole}`}>
        <Meter name="Active series" used={usage.series} limit={tenant.max_series} />
        <RateMeter name="Points a second" total={usage.points} at={at} limit={tenant.max_points_per_second} />
        <RateMeter name="Series added a second" total={usage.series} at={at} limit={tenant.max_new_series_per_second} />
        <Meter name="Rules" used={usage.rules} limit={tenant.max_rules} />
      </section>
      <div class="row">
        <h2>Cardinality</h2>
        <span class="spacer" />
        <div class="choice">
          {[10, 100].map((n) => (
            <Link to={here({ rows: n })} current={n === rows}>
              Top {n}
            </Link>
          ))}
        </div>
      </div>
      <Await live={census}>{({ data }) => <Explorer data={data} />}</Await>
      <Panel title="Settings" note="The tenant's own are marked. A limit of 0 is none.">
        <dl class="settings">
          {Object.entries(settings).map(([name, value]) => (
            <div class={overridden.includes(name) ? "good toned" : ""}>
              <dt class="mono">
                {name}
                {overridden.includes(name) && " •"}
              </dt>
              <dd>{settingText(value) || "–"}</dd>
            </div>
          ))}
        </dl>
      </Panel>
    </>
  );
}

const RateMeter = ({ total, at, ...meter }: { name: string; total: number; at: number; limit: number }) => (
  <Meter used={useRate(total, at)} {...meter} />
);

function Meter({ name, used, limit }: { name: string; used?: number; limit: number }) {
  const share = limit ? (used ?? 0) / limit : 0;
  return (
    <div>
      <h3>{name}</h3>
      <b>{used === undefined ? "…" : count(used)}</b>
      <Bar share={share} tone={share >= 1 ? "bad" : share >= 0.8 ? "warn" : "good"} />
      <span class="muted">
        {used === undefined ? "measuring" : limit ? `${(share * 100).toFixed(1)}% of ${count(limit)}` : "no limit"}
      </span>
    </div>
  );
}

const valuesOf = (label: string, within = `{${labelName(label)}!=""}`) =>
  page("/", { view: "table", query: `sort_desc(count by (${labelName(label)}) (${within}))` });

function metricsWith(pair: string) {
  const [label, ...value] = pair.split("=");
  return valuesOf("__name__", `{${labelName(label)}=${JSON.stringify(value.join("="))}}`);
}

function Explorer({ data }: { data: Cardinality }) {
  const metric = param("metric");
  const open = (name: string) => here({ metric: name === metric ? "" : name });
  return (
    <div class="rankings">
      <Panel title="Metrics" note="series; pick one to see its labels">
        <Ranking ranks={data.seriesCountByMetricName} link={open} current={metric} />
      </Panel>
      {metric ? (
        <LabelsOf metric={metric} />
      ) : (
        <Panel title="Labels" note="distinct values">
          <Ranking ranks={data.labelValueCountByLabelName} link={valuesOf} />
        </Panel>
      )}
      <Panel title="Label values" note="series">
        <Ranking ranks={data.seriesCountByLabelValuePair} link={metricsWith} />
      </Panel>
      <Panel title="Growing metrics" note="series new in the last 5 to 10 minutes">
        <Ranking ranks={data.newSeriesCountByMetricName} link={open} sign="+" />
      </Panel>
      <Panel title="Growing labels" note="values that only new series have">
        <Ranking ranks={data.newValueCountByLabelName} link={valuesOf} sign="+" />
      </Panel>
    </div>
  );
}

const maxValues = 10_000;

/** Which of a metric's labels make it large. */
function LabelsOf({ metric }: { metric: string }) {
  const live = useLive(metric, 0, async (signal) => {
    const list = (path: string) =>
      call<Answer<string[]>>(`/api/v1/${path}`, signal, {
        "match[]": selector(metric),
        start: now() - 3600,
        limit: maxValues,
      });
    const names = await list("labels");
    const labels = names.data.filter((name) => name !== "__name__");
    const values = await Promise.all(labels.map((name) => list(`label/${encodeURIComponent(name)}/values`)));
    const ranks = labels.map((name, i) => ({ name, value: values[i].data.length })).sort((a, b) => b.value - a.value);
    return { ...(values.find((v) => !v.tidemark.complete) ?? names), data: ranks };
  });
  return (
    <Panel
      title={metric}
      note={<Link to={page("/", { query: `count(${selector(metric)})`, range: 6 * 3600 })}>Graph its growth</Link>}
    >
      <Await live={live}>
        {(answer) => (
          <>
            <Incomplete answer={answer} />
            <Ranking ranks={answer.data} link={(label) => valuesOf(label, selector(metric))} cap={maxValues} />
          </>
        )}
      </Await>
    </Panel>
  );
}

function Ranking({
  ranks,
  link,
  current,
  sign,
  cap,
}: {
  ranks: Ranks;
  link: (name: string) => string;
  current?: string;
  sign?: string;
  cap?: number;
}) {
  return (
    <div class="ranking">
      {ranks.length === 0 && <p class="muted">None</p>}
      {ranks.map(({ name, value }) => (
        <Link to={link(name)} current={name === current} title={name}>
          <span class="mono">{name}</span>
          <Bar share={value / ranks[0].value} />
          <span class="number">
            {value === cap ? "≥" : sign}
            {count(value)}
          </span>
        </Link>
      ))}
    </div>
  );
}
