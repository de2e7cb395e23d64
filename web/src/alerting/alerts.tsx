import { useState } from "preact/hooks";
import { Link, go, here, page, param, tenantID } from "../address";
import type { Answer, Labels, Tenant, Watermark } from "../api";
import { clock, count, plural, quantity, sentence, span } from "../format";
import { useGet, type Live } from "../live";
import { Await, Empty, Incomplete, Notice, Panel, SeriesName, Status, type Tone } from "../parts";
import { SeriesLimit } from "../pages/limit";
import { useMay } from "../rights";
import { Annotations, Runbook } from "./annotations";
import { AwaitedSenders } from "./awaited";
import { matchersFor } from "./matchers";
import { FailingReceivers, FullBudgets, OwnAlerts } from "./notices";
import { useSuppression, type Suppression } from "./suppressed";
import { Tabs } from "./tabs";
import "./alerts.css";

interface Group {
  name: string;
  file: string;
  interval: number;
  rules: Rule[];
  tidemark: {
    evaluated_through: number;
    next_window: number;
    waiting_for: { reason: string; detail: string } | null;
  };
}

interface Rule {
  name: string;
  query: string;
  lastError?: string;
  warning?: string;
  state?: "firing" | "pending" | "inactive" | "unknown";
  duration?: number;
  annotations?: Labels;
  tidemark?: {
    early_through: number;
    awaited_series: number;
    awaited: { labels: Labels; watermark: number }[];
    unproven_series?: number;
  };
  alerts?: { labels: Labels; annotations: Labels; state: "firing" | "pending"; activeAt: string; value: string }[];
}

/** The most urgent first. */
const tones = {
  firing: "bad",
  failing: "bad",
  pending: "warn",
  unknown: "warn",
  inactive: "good",
  recording: "quiet",
} satisfies Record<string, Tone>;
const states = Object.keys(tones);
const stateOf = (r: Rule) => (r.lastError && r.state !== "firing" ? "failing" : (r.state ?? "recording"));

/** A rule that awaits some series, or may be short, comes after those of unknown state. */
const quietRank = states.indexOf("inactive");
const rank = (r: Rule) =>
  Math.min(states.indexOf(stateOf(r)), r.tidemark?.awaited_series || r.warning ? quietRank - 0.5 : quietRank);
const needsALook = (r: Rule) => rank(r) < quietRank;
const urgency = (g: Group) =>
  g.rules.reduce((least, r) => Math.min(least, rank(r)), g.tidemark.waiting_for ? quietRank - 0.25 : quietRank);

const awaited: Record<string, string> = {
  watermark: "the watermark",
  dependency: "another group",
  owed: "a rule that owes a window",
  query: "a whole answer",
  write: "its output to be stored",
  log: "its partition",
  catalog: "its definition",
  turn: "its turn",
};

const groupsAtOnce = 30;
const alertsAtOnce = 20;

export function Alerts({ watermark, tenant }: { watermark: Live<Watermark>; tenant?: Tenant }) {
  const live = useGet<Answer<{ groups: Group[] }>>("/api/v1/rules", 5);
  return (
    <>
      <Tabs>
        <Link class="button primary" to={page("/rule")}>
          New alert
        </Link>
      </Tabs>
      <Await live={live}>
        {(answer) => (
          <>
            <Incomplete answer={answer} />
            <FailingReceivers />
            <FullBudgets />
            <SeriesLimit watermark={watermark.value} />
            {watermark.value?.awaited?.map((wait) => (
              <AwaitedSenders key={wait.summary} wait={wait} at={watermark.at} />
            ))}
            {watermark.value && <Holds watermark={watermark.value} at={watermark.at} />}
            <OwnAlerts ruleNames={answer.data.groups.flatMap((g) => g.rules.map((r) => r.name))} />
            {answer.data.groups.length > 0 ? (
              <Groups
                groups={answer.data.groups}
                watermark={watermark.value?.watermark ?? 0}
                at={live.at}
                tenant={tenant}
              />
            ) : (
              <Empty title="This tenant has no rules">
                <p>
                  <Link to={page("/start")}>Install alerts for your hosts</Link>, write one here, or send Prometheus's
                  rule groups as they are:
                </p>
                <pre>{`curl --data-binary @group.yaml -H "X-Scope-OrgID: ${tenantID() || "default"}" \\\n  ${location.origin}/prometheus/config/v1/rules/main`}</pre>
              </Empty>
            )}
          </>
        )}
      </Await>
    </>
  );
}

function Holds({ watermark, at }: { watermark: Watermark; at: number }) {
  const causes = watermark.held_by.filter((c) => !watermark.awaited?.some((wait) => wait.reason === c.reason));
  if (causes.length === 0) return null;
  // A tenant need not hear of one outage once for each partition and node that it has struck.
  const kinds = causes.filter((c, i) => causes.findIndex((other) => other.summary === c.summary) === i);
  return (
    <Notice tone="warn" title="The watermark is held.">
      {causes.some((c) => c.reason === "partition_unavailable" || c.reason === "no_intake")
        ? "Rules wait for the missing data, and will then evaluate every window."
        : "Alerts that the missing data could change wait for it, and no window is skipped. The others page on time."}
      {kinds.map(({ summary, since, detail, advice }) => (
        <span class="cause">
          <span>
            {sentence(summary)}. <span class="muted">{sentence(detail)}.</span> {advice?.replaceAll("`", "")}
          </span>
          <span class="muted number">{since > 0 && span(at - since)}</span>
        </span>
      ))}
    </Notice>
  );
}

function Groups({
  groups,
  watermark,
  at,
  tenant,
}: {
  groups: Group[];
  watermark: number;
  at: number;
  tenant?: Tenant;
}) {
  const suppression = useSuppression(tenant);
  const [most, setMost] = useState(groupsAtOnce);
  const [state, search] = [param("state"), param("search")];
  const all = groups.flatMap((g) => g.rules);
  // A rule that fails may have alerts all the same, and then counts under both states.
  const isIn = (state: string) => (r: Rule) =>
    state === "failing" ? !!r.lastError : state === (r.alerts?.length ? r.state : stateOf(r));
  const wanted = (g: Group, r: Rule) =>
    (!state || isIn(state)(r)) &&
    `${g.file} ${g.name} ${r.name} ${r.query}`.toLowerCase().includes(search.toLowerCase());
  const found = groups
    .map((g) => ({ ...g, rules: g.rules.map((r, index) => ({ ...r, index })).filter((r) => wanted(g, r)) }))
    .filter((g) => g.rules.length > 0)
    .map((g) => ({ ...g, urgency: urgency(g) }))
    .sort((a, b) => a.urgency - b.urgency || +isAskedFor(b) - +isAskedFor(a));
  const isFiltered = !!(state || search);
  const urgent = found.filter((g) => isFiltered || g.urgency < quietRank);
  const quiet = found.slice(urgent.length);
  const shared = { watermark, at, suppression };
  return (
    <>
      <div class="row">
        <div class="choice">
          <Link to={here({ state: "" })} current={!state}>
            All <small>{count(all.length)}</small>
          </Link>
          {states
            .filter((s) => s === "firing" || s === state || all.some(isIn(s)))
            .map((s) => (
              <Link to={here({ state: s })} current={s === state}>
                {sentence(s)} <small>{count(all.filter(isIn(s)).length)}</small>
              </Link>
            ))}
        </div>
        <span class="spacer" />
        <input
          type="search"
          placeholder="Find a rule"
          aria-label="Find a rule"
          value={search}
          onInput={(e) => go(here({ search: e.currentTarget.value }), "replaceState")}
        />
      </div>
      {found.length === 0 && <Empty title="No rule matches" />}
      {urgent.slice(0, most).map((g) => (
        <Panel key={keyOf(g)} title={titleOf(g)} note={`every ${span(g.interval)}`}>
          <Rules group={g} folded={!isFiltered} {...shared} />
        </Panel>
      ))}
      {quiet.length > 0 && (
        <Panel
          title={urgent.length > 0 ? "Quiet" : "No rule fires or waits"}
          note={`${plural(quiet.flatMap((g) => g.rules).length, "rule")} in ${plural(quiet.length, "group")}`}
        >
          {quiet.slice(0, most).map((g) => (
            <QuietGroup key={keyOf(g)} group={g} {...shared} />
          ))}
        </Panel>
      )}
      {Math.max(urgent.length, quiet.length) > most && (
        <button onClick={() => setMost(most * 2)}>Show more of {plural(found.length, "group")}</button>
      )}
    </>
  );
}

const keyOf = (g: Group) => `${g.file}/${g.name}`;

/** The rule editor asks for the group that it has saved to be unfolded. */
const isAskedFor = (g: Group) => keyOf(g) === param("open");

const titleOf = (g: Group) => (
  <>
    <span class="muted">{g.file} /</span> {g.name}
  </>
);

interface GroupProps {
  /** Each rule has its index in the whole group. */
  group: Omit<Group, "rules"> & { rules: (Rule & { index: number })[] };
  watermark: number;
  at: number;
  suppression: Suppression;
}

function QuietGroup(props: GroupProps) {
  const [open, setOpen] = useState(isAskedFor(props.group));
  const { rules, tidemark } = props.group;
  return (
    <>
      <button class="fold group" aria-expanded={open} onClick={() => setOpen(!open)}>
        <span>{titleOf(props.group)}</span>
        <span class="muted">
          {plural(rules.length, "rule")}
          {tidemark.evaluated_through > 0 && `, evaluated ${span(props.at - tidemark.evaluated_through)} ago`}
        </span>
      </button>
      {open && <Rules {...props} folded={false} />}
    </>
  );
}

/** Shows the most urgent rules first. If it is folded, the quiet ones are behind a button. */
function Rules({ group: g, folded, suppression, ...times }: GroupProps & { folded: boolean }) {
  const [open, setOpen] = useState(isAskedFor(g));
  const sorted = g.rules.toSorted((a, b) => rank(a) - rank(b));
  const [urgent, quiet] = folded ? [sorted.filter(needsALook), sorted.filter((r) => !needsALook(r))] : [g.rules, []];
  const row = (r: (typeof g.rules)[number]) => (
    <RuleRow
      key={r.index}
      rule={r}
      suppression={suppression}
      held={!!g.tidemark.waiting_for}
      editor={page("/rule", { namespace: g.file, group: g.name, index: r.index, name: r.name })}
    />
  );
  return (
    <>
      <Progress group={g} {...times} />
      {urgent.map(row)}
      {quiet.length > 0 && (
        <button class="fold muted" aria-expanded={open} onClick={() => setOpen(!open)}>
          {plural(quiet.length, urgent.length > 0 ? "other rule" : "rule")}
        </button>
      )}
      {open && quiet.map(row)}
    </>
  );
}

/** The last minutes as a strip: evaluated, then ready to be, then still filling in. */
function Progress({ group, watermark, at }: { group: Group; watermark: number; at: number }) {
  const { evaluated_through: through, next_window: next, waiting_for: wait } = group.tidemark;
  const length = Math.max(180, 4 * group.interval, through ? 1.25 * (at - through) : 0);
  const reach = (t: number) => ({ width: `${Math.min(1, Math.max(0, 1 - (at - t) / length)) * 100}%` });
  return (
    <div class="progress">
      <div>
        <b>{through ? `Evaluated through ${clock(through)}` : "No window is complete yet"}</b>
        {through > 0 && <span class="muted"> · {span(at - through)} ago</span>}
        {wait ? (
          <p class="waiting">
            <span class="warn toned">Waiting for {awaited[wait.reason] ?? wait.reason}:</span>{" "}
            {wait.detail.replace(/^partition \d+: [a-z_]+: /, "")}
          </p>
        ) : (
          next > 0 && <p class="muted">Next when the watermark passes {clock(next)}</p>
        )}
      </div>
      <div aria-hidden="true">
        <div class="strip">
          <div class="settled" style={reach(watermark)} />
          <div class="evaluated" style={reach(through)} />
        </div>
        <div class="row muted small">
          {span(length)} ago
          <span class="spacer" />
          <span class="key evaluated" />
          evaluated
          <span class="key hatched" />
          still filling in
          <span class="spacer" />
          now
        </div>
      </div>
    </div>
  );
}

/** While a group waits, each rule says how far it has been judged all the same, and for which series it has not. */
function Early({ early }: { early: Rule["tidemark"] }) {
  if (!early) return <p class="muted">Waits with its group.</p>;
  const unlisted = early.awaited_series - early.awaited.length;
  return (
    <>
      <p class="muted">
        Judged through {clock(early.early_through)}
        {early.awaited_series > 0 && `, except where it reads ${count(early.awaited_series)} late series`}.
        {!!early.unproven_series && " An alert that a new series could undo waits too."}
      </p>
      {early.awaited.map(({ labels, watermark }) => (
        <div class="alert warn awaited">
          <SeriesName labels={labels} />
          <p class="muted number">
            <b class="toned">waiting</b> for points after {clock(watermark)}
          </p>
        </div>
      ))}
      {unlisted > 0 && <p class="muted">These are the {count(early.awaited.length)} furthest behind.</p>}
    </>
  );
}

function RuleRow({
  rule,
  held,
  editor,
  suppression,
}: {
  rule: Rule;
  held: boolean;
  editor: string;
  suppression: Suppression;
}) {
  const [most, setMost] = useState(alertsAtOnce);
  const may = useMay();
  const state = stateOf(rule);
  const alerts = (rule.alerts ?? [])
    .map((a) => ({ ...a, suppressed: suppression(a.labels) }))
    .sort((a, b) => +!!a.suppressed - +!!b.suppressed);
  const firing = alerts.filter((a) => a.state === "firing");
  const pagesNobody = state === "firing" && firing.length > 0 && firing.every((a) => a.suppressed);
  return (
    <div class="rule">
      <Status tone={pagesNobody ? "quiet" : tones[state]}>{state}</Status>
      <div>
        {may("rules") && (
          <Link class="edit" to={editor}>
            Edit
          </Link>
        )}
        <b>{rule.name}</b> {!!rule.duration && <span class="muted">for {span(rule.duration)}</span>}{" "}
        {alerts.length === 0 && <Runbook annotations={rule.annotations} />}
        <Link class="expression" to={page("/", { query: rule.query })} title="Explore this query">
          {rule.query}
        </Link>
        {rule.lastError && <p class="bad toned">{rule.lastError}</p>}
        {rule.warning && <p class="warn toned">{rule.warning}</p>}
        {held && <Early early={rule.tidemark} />}
        {alerts.slice(0, most).map(({ labels: { alertname: _, ...labels }, ...a }) => (
          <div class={`alert ${a.suppressed ? "quiet" : tones[a.state]}`}>
            <div>
              <Annotations annotations={a.annotations} /> <SeriesName labels={labels} />
            </div>
            <div class="muted number">
              <b class="toned">{quantity(+a.value)}</b>
              <p>
                {a.state}
                {a.suppressed && ` but ${a.suppressed}`}, active since {clock(Date.parse(a.activeAt) / 1000)}
                {may("rules") && (
                  <>
                    {" · "}
                    <Link to={page("/silences", { matchers: matchersFor({ alertname: rule.name, ...labels }) })}>
                      Silence
                    </Link>
                  </>
                )}
              </p>
            </div>
          </div>
        ))}
        {alerts.length > most && (
          <button class="all-alerts" onClick={() => setMost(Infinity)}>
            All {count(alerts.length)} alerts
          </button>
        )}
      </div>
    </div>
  );
}
