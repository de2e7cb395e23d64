import { useState } from "preact/hooks";
import { page } from "../address";
import { now } from "../api";
import { clock, count, duration, plural, seconds, span, typedMoment } from "../format";
import { DurationInput, Input } from "../forms";
import { askInParts, gridOf, maxSteps, remarksOf, type Result, type Series } from "../graph/result";
import { useLive } from "../live";
import { Await, Incomplete, Notice, Panel, SeriesName } from "../parts";

const day = 86400;
const maxSeries = 500;
/** A period that would need more queries than this is judged at only some of its windows. */
const maxQueries = 16;
const rowsShown = 30;

/** In seconds. */
export interface Timing {
  interval: number;
  pendingFor: number;
  keepFor: number;
}

/** An alert's life: active from one window, firing from another if ever, and gone at a third. */
interface Episode {
  active: number;
  firing?: number;
  end: number;
}

/** Takes one series through the windows as the ruler would. Those after until have yet to be judged. */
function episodesOf(series: Series, { start, step }: Result["grid"], until: number, { pendingFor, keepFor }: Timing) {
  const present = new Set(
    [...(series.values ?? []), ...(series.histograms ?? [])].map(([t]) => Math.round((t - start) / step)),
  );
  const episodes: Episode[] = [];
  let open: Episode | undefined;
  let absentSince: number | undefined;
  for (let i = 0, t = start; t <= until; t = start + ++i * step) {
    absentSince = present.has(i) ? undefined : (absentSince ?? t);
    if (absentSince === undefined && !open) episodes.push((open = { active: t, end: until }));
    if (!open) continue;
    if (absentSince === undefined) {
      if (t - open.active >= pendingFor) open.firing ??= t;
    } else if (open.firing === undefined || t - absentSince >= keepFor) {
      open.end = t;
      open = undefined;
    }
  }
  return episodes;
}

/** The time that a rule is tried on, in seconds. An end of 0 is now. */
interface Period {
  length: number;
  end: number;
}

async function backtest(expr: string, timing: Timing, period: Period, signal: AbortSignal) {
  const to = period.end || now();
  const from = to - period.length;
  // It starts early enough for an alert to be firing when the period begins.
  const range = period.length + timing.pendingFor;
  const step = timing.interval * Math.ceil(range / (maxQueries * maxSteps) / timing.interval);
  const result = await askInParts(expr, gridOf(range, to, step), maxSeries, signal);
  const until = Math.min(result.grid.end, result.answer.tidemark.watermark);
  const alerts = result.series
    .map((s) => {
      const { __name__: _, ...labels } = s.metric;
      const episodes = episodesOf(s, result.grid, until, timing).filter((e) => e.end > from);
      const fired = episodes.filter((e) => e.firing !== undefined);
      return {
        labels,
        episodes,
        fired: fired.length,
        length: fired.reduce((sum, e) => sum + e.end - Math.max(from, e.firing!), 0),
      };
    })
    .filter((alert) => alert.episodes.length > 0)
    .sort((a, b) => b.fired - a.fired || b.length - a.length);
  return { result, from, to, until, alerts };
}

/** Shows when an alerting rule would have been pending and firing, in a period that the user picks. */
export function Backtest({ expr, timing }: { expr: string; timing: Timing }) {
  const [length, setLength] = useState("1d");
  const [end, setEnd] = useState("");
  const period = { length: seconds(duration(length) ?? ""), end: end ? typedMoment(end) : 0 };
  return (
    <>
      <div class="row">
        <DurationInput label="Try it on" value={length} set={(text) => setLength(text || "1d")} />
        <Input
          label="Until"
          placeholder="now"
          value={end}
          set={setEnd}
          mistake={isNaN(period.end) ? "like 2027-01-31 18:00" : ""}
        />
      </div>
      {period.length > 0 && !isNaN(period.end) && <Outcome {...{ expr, timing, period }} />}
    </>
  );
}

function Outcome({ expr, timing, period }: { expr: string; timing: Timing; period: Period }) {
  const live = useLive(JSON.stringify([expr, timing, period]), 0, (signal) => backtest(expr, timing, period, signal));
  const length = period.length === day ? "day" : span(period.length);
  const when = period.end ? `in the ${length} until ${clock(period.end)}` : `in the last ${length}`;
  return (
    <Await live={live}>
      {({ result: { answer, cut, grid }, from, to, until, alerts }) => {
        const fired = alerts.reduce((sum, a) => sum + a.fired, 0);
        const losses = remarksOf(answer).filter((remark) => /^(expired|rejected):/.test(remark));
        const skips = grid.step > timing.interval;
        const sure = answer.tidemark.complete && !skips && losses.length === 0 && !cut && until > from;
        const verdict =
          fired > 0 ? `It would have fired ${plural(fired, "time")} ${when}` : `It would not have fired ${when}`;
        return (
          <>
            <Incomplete answer={answer} />
            {losses.map((loss) => (
              <Notice tone="warn" title="Some data is missing.">
                {loss}
              </Notice>
            ))}
            {cut && (
              <Notice tone="warn" title={`Only the first ${maxSeries} series`}>
                More met the condition, so it may have fired more often.
              </Notice>
            )}
            {skips && (
              <Notice tone="warn" title="Not every window was judged.">
                It may have fired more or less often. Try a shorter period.
              </Notice>
            )}
            <Panel
              title={sure ? verdict : `${verdict}, as far as is known`}
              note={`judged every ${span(grid.step)}${grid.step > timing.interval ? `, not ${span(timing.interval)}` : ""} · ${
                until > from
                  ? `up to the watermark, ${clock(until)}`
                  : "the watermark is before this period, or unknown"
              }`}
            >
              <div class="backtest">
                {alerts.slice(0, rowsShown).map(({ labels, episodes, fired, length }) => (
                  <>
                    <SeriesName labels={labels} />
                    <Timeline {...{ expr, episodes, from, to, until }} />
                    <span class="muted number">
                      {fired > 0 ? `${count(fired)}× · ${span(length)}` : "only pending"}
                    </span>
                  </>
                ))}
                <span class="muted">
                  {alerts.length === 0 && "No series met the condition."}
                  {alerts.length > rowsShown && `and ${count(alerts.length - rowsShown)} more series`}
                </span>
                {alerts.length > 0 && (
                  <div class="row muted small">
                    {clock(from)} <span class="spacer" />
                    <span class="key warn" /> pending <span class="key bad" /> firing <span class="spacer" />{" "}
                    {clock(to)}
                  </div>
                )}
              </div>
            </Panel>
          </>
        );
      }}
    </Await>
  );
}

function Timeline({
  expr,
  episodes,
  from,
  to,
  until,
}: {
  expr: string;
  episodes: Episode[];
  from: number;
  to: number;
  until: number;
}) {
  const place = (t: number) => Math.max(0, t - from) / (to - from);
  const between = (a: number, b: number) => ({ left: `${place(a) * 100}%`, width: `${(place(b) - place(a)) * 100}%` });
  return (
    <div class="timeline">
      <span class="hatched" style={between(until, to)} />
      {episodes.map(({ active, firing, end }) => (
        // A new tab leaves the unsaved rule in this one. Only a tab that has an opener inherits the token.
        <a
          target="_blank"
          rel="opener"
          href={page("/", {
            query: expr,
            range: Math.ceil(end - active + 1200),
            end: Math.round(Math.min(end + 600, to)),
          })}
          title={`${firing === undefined ? "Pending" : "Firing"} from ${clock(firing ?? active)} for ${span(end - (firing ?? active))}`}
        >
          <span class="warn" style={between(active, firing ?? end)} />
          {firing !== undefined && <span class="bad" style={between(firing, end)} />}
        </a>
      ))}
    </div>
  );
}
