import { Link, go, here, param } from "../address";
import { call, now, type Answer, type Labels } from "../api";
import { clock, count, sentence } from "../format";
import { Input } from "../forms";
import { TimeControls } from "../graph/time";
import { useGet, useLive } from "../live";
import { Await, Empty, Incomplete, Notice, Panel, SeriesName, Status, type Tone } from "../parts";
import { Tabs } from "./tabs";

interface AlertEvent {
  time: string;
  type: string;
  detail?: string;
  alerts?: Labels[];
  more_alerts?: number;
}

const tones: Record<string, Tone> = {
  firing: "bad",
  failure: "bad",
  pending: "warn",
  waiting: "warn",
  muted: "warn",
  resolved: "good",
  resumed: "good",
};
const rowsShown = 500;
const alertsShown = 3;

/** Says why alerts did or did not page. */
export function History() {
  const [range, end, alertname] = [+param("range") || 86400, +param("end") || 0, param("alertname")];
  const live = useLive(JSON.stringify([range, end, alertname]), end ? 0 : 15, (signal) => {
    const until = end || now() + 1;
    const search = new URLSearchParams({ start: `${until - range}`, end: `${until}`, alertname });
    return call<Answer<{ events: AlertEvent[] }>>(`/api/v1/alerts/history?${search}`, signal);
  });
  return (
    <>
      <Tabs>
        <TimeControls range={range} end={end} />
      </Tabs>
      <div class="row">
        <Input label="Alert" placeholder="all" value={alertname} set={(alertname) => go(here({ alertname }))} />
      </div>
      <Await live={live}>
        {(answer) => (
          <>
            <Incomplete answer={answer} />
            {alertname && !answer.data.events.some((e) => e.type !== "silence" && e.alerts) && (
              <Unknown name={alertname} />
            )}
            <Events events={answer.data.events} />
          </>
        )}
      </Await>
    </>
  );
}

/** Says so if no rule has the name, since a mistyped one would look as if it had never fired. */
function Unknown({ name }: { name: string }) {
  const { value } = useGet<Answer<{ groups: { rules: { name: string }[] }[] }>>("/api/v1/rules?type=alert", 0);
  const names = value?.data.groups.flatMap((g) => g.rules.map((r) => r.name));
  if (!names || names.includes(name)) return null;
  const meant = names.find((n) => n.toLowerCase().includes(name.toLowerCase()));
  return (
    <Notice tone="warn" title={`No rule is named ${name}.`}>
      {meant && <Link to={here({ alertname: meant })}>Show {meant}</Link>}
    </Notice>
  );
}

/** The node gives times in UTC. What follows a quote or a brace may be a user's text, which stays as it is. */
const inLocalTime = (detail: string) =>
  detail.replace(/^[^"{]*/, (own) => own.replace(/\d{4}-\d\d-\d\dT[\d:]+Z/g, (t) => clock(Date.parse(t) / 1000)));

function Events({ events }: { events: AlertEvent[] }) {
  if (events.length === 0) return <Empty title="No events in this range" />;
  const cut = events.length > rowsShown ? `the last ${rowsShown} of ${count(events.length)}, ` : "";
  return (
    <Panel title="Events" note={`${cut}newest first`}>
      <table class="events">
        <tbody>
          {events
            .slice(-rowsShown)
            .reverse()
            .map(({ time, type, detail = "", alerts = [], more_alerts = 0 }) => {
              const others = Math.max(0, alerts.length - alertsShown) + more_alerts;
              return (
                <tr>
                  <td class="muted">{clock(Date.parse(time) / 1000)}</td>
                  <td>
                    <Status tone={tones[type] ?? "quiet"}>{type}</Status>
                  </td>
                  <td>
                    {alerts.slice(0, alertsShown).map(({ alertname, ...labels }) => (
                      <div>
                        <SeriesName labels={{ ...labels, __name__: alertname }} />
                      </div>
                    ))}
                    {others > 0 && <span class="muted">and {count(others)} more</span>}
                  </td>
                  <td>{sentence(inLocalTime(detail))}</td>
                </tr>
              );
            })}
        </tbody>
      </table>
    </Panel>
  );
}
