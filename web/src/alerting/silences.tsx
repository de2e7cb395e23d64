import { useRef, useState } from "preact/hooks";
import { Link, go, here, page, param, params } from "../address";
import { Failure, call, now, request, type Labels } from "../api";
import { clock, duration, plural, seconds, span } from "../format";
import { useAction, useLive } from "../live";
import { DurationInput, Input, Refused } from "../forms";
import { Await, Empty, Notice, Panel, SeriesName, Status } from "../parts";
import { useMay } from "../rights";
import { parseMatchers, printMatcher, type Matcher } from "./matchers";
import { fetchConfig } from "./new-receiver";
import { Tabs } from "./tabs";

const api = "/alertmanager/api/v2";

interface Silence {
  id: string;
  matchers: Matcher[];
  startsAt: string;
  endsAt: string;
  createdBy: string;
  comment: string;
  status: { state: keyof typeof tones };
}

const tones = { active: "warn", pending: "good", expired: "quiet" } as const;
const timeOf = (text: string) => Date.parse(text) / 1000;
const alertsShown = 10;

/** The parameter matchers opens the form, so a page can link to a silence for itself. */
export function Silences() {
  const [changes, setChanges] = useState(0);
  const live = useLive(`${changes}`, 10, (signal) => call<Silence[]>(`${api}/silences`, signal));
  const { run, busy, failure } = useAction();
  const mayEdit = useMay()("rules");
  const expire = ({ id }: Silence) =>
    run(() => request(`${api}/silence/${id}`, { method: "DELETE" }).then(() => setChanges(changes + 1)));
  const rank = (s: Silence) => Object.keys(tones).indexOf(s.status.state);
  return (
    <>
      <Tabs>
        {mayEdit && (
          <Link class="button primary" to={here({ matchers: [""] })}>
            New silence
          </Link>
        )}
      </Tabs>
      {params("matchers").length > 0 && <Form key={param("matchers")} done={() => setChanges(changes + 1)} />}
      <Refused failure={failure} />
      <Await live={live}>
        {(silences) =>
          silences.length === 0 ? (
            <Empty title="Nothing is silenced">
              <p>
                A silence keeps the alerts that match it from reaching your receivers for a while. Their rules go on.
              </p>
            </Empty>
          ) : (
            <Panel title={plural(silences.length, "silence")}>
              {silences
                .toSorted(
                  (a, b) =>
                    rank(a) - rank(b) || Math.abs(timeOf(a.endsAt) - live.at) - Math.abs(timeOf(b.endsAt) - live.at),
                )
                .map((silence) => (
                  <SilenceRow key={silence.id} silence={silence} busy={busy} expire={() => expire(silence)} />
                ))}
            </Panel>
          )
        }
      </Await>
    </>
  );
}

function SilenceRow({ silence, busy, expire }: { silence: Silence; busy: boolean; expire: () => void }) {
  const mayEdit = useMay()("rules");
  const { state } = silence.status;
  const matchers = silence.matchers.map(printMatcher).join(", ");
  const [start, end] = [silence.startsAt, silence.endsAt].map(timeOf);
  const when = {
    active: `ends in ${span(end - now())}`,
    pending: `starts at ${clock(start)}`,
    expired: `ended at ${clock(end)}`,
  };
  return (
    <div class="rule silence">
      <Status tone={tones[state]}>{state}</Status>
      <div>
        <code>{matchers}</code>
        <p class="muted">{[silence.comment, silence.createdBy, when[state]].filter(Boolean).join(" · ")}</p>
      </div>
      <div>
        {!mayEdit ? null : state === "expired" ? (
          <Link class="button" to={here({ matchers })}>
            Silence again
          </Link>
        ) : (
          <button class="expire" disabled={busy} onClick={expire}>
            End now
          </button>
        )}
      </div>
    </div>
  );
}

/** The silence that an earlier try has made, though its answer was lost. It is known by the millisecond of its end. */
async function madeBy(author: string, ends: number[], tenant: string) {
  const silences: Silence[] = await (await request(`${api}/silences`, {}, tenant)).json();
  return silences.find((s) => s.createdBy === author && ends.includes(Date.parse(s.endsAt)));
}

function Form({ done }: { done: () => void }) {
  const [text, setText] = useState(param("matchers"));
  const [length, setLength] = useState("2h");
  const [createdBy, setCreatedBy] = useState(localStorage.getItem("author") ?? "");
  const [comment, setComment] = useState("");
  const { run, busy, failure } = useAction();
  const matchers = parseMatchers(text);
  const config = useLive("config", 0, () => fetchConfig());
  const hasNoReceivers = failure?.status === 412 || (config.value && config.value.text === undefined);
  const ends = useRef<number[]>([]);
  const create = () =>
    run(
      async (tenant) => {
        if (!seconds(duration(length) ?? "")) throw new Failure(400, "“For” needs a duration like 30m or 2h");
        if (!matchers || !createdBy || !comment)
          throw new Failure(400, "a silence needs matchers, your name and a reason");
        const earlier = ends.current.length > 0 ? await madeBy(createdBy, ends.current, tenant) : undefined;
        // Without a start it begins at once, whatever the clocks show and however slow the request is.
        const endsAt = new Date((now() + seconds(length)) * 1000);
        ends.current.push(endsAt.getTime());
        const body = JSON.stringify({
          id: earlier?.id,
          startsAt: earlier?.startsAt,
          matchers,
          endsAt,
          createdBy,
          comment,
        });
        await request(
          `${api}/silences`,
          { method: "POST", headers: { "Content-Type": "application/json" }, body },
          tenant,
        );
        localStorage.setItem("author", createdBy);
      },
      () => {
        go(here({ matchers: "" }), "replaceState");
        done();
      },
    );
  return (
    <form class="panel stack form" onSubmit={(e) => (e.preventDefault(), create())}>
      <div class="row controls">
        <Input wide label="Matchers" placeholder='alertname="DiskFull", instance=~"db-.*"' value={text} set={setText} />
        <DurationInput label="For" value={length} set={setLength} />
      </div>
      <div class="row controls">
        <Input wide label="Reason" value={comment} set={setComment} />
        <Input label="Your name" value={createdBy} set={setCreatedBy} />
      </div>
      {matchers
        ? !hasNoReceivers && <Affected matchers={matchers} />
        : text && <p class="bad toned">Write matchers like name="value", with commas between.</p>}
      {hasNoReceivers ? (
        <Notice tone="bad" title="This tenant has no receivers">
          Make the silence in the Alertmanager that gets your alerts. If you{" "}
          <Link to={page("/receivers")}>set up receivers</Link> instead, the cluster's Alertmanager gets no more of this
          tenant's pages.
        </Notice>
      ) : (
        <Refused failure={failure} />
      )}
      <div class="row">
        <button class="primary save" disabled={busy}>
          Silence
        </button>
        <Link class="button" to={here({ matchers: "" })}>
          Cancel
        </Link>
      </div>
    </form>
  );
}

/** The alerts that a silence would cover if it were made now. */
function Affected({ matchers }: { matchers: Matcher[] }) {
  const filter = new URLSearchParams(matchers.map((m) => ["filter", printMatcher(m)]));
  const { value: alerts, failure } = useLive(`${filter}`, 10, (signal) =>
    call<{ labels: Labels }[]>(`${api}/alerts?${filter}`, signal),
  );
  return (
    <div class="affected">
      <p class="muted">
        {alerts ? `It matches ${plural(alerts.length, "firing alert")}.` : (failure?.message ?? "Looking for alerts…")}
      </p>
      {alerts?.slice(0, alertsShown).map(({ labels }) => (
        <div class="alert bad">
          <SeriesName labels={labels} />
        </div>
      ))}
    </div>
  );
}
