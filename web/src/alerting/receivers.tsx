import { useState } from "preact/hooks";
import { Failure, request } from "../api";
import { clock, sentence } from "../format";
import { useLeavingGuard } from "../leaving";
import { useAction, useLive } from "../live";
import { Refused } from "../forms";
import { Await, Notice, Panel, Status } from "../parts";
import { useMay } from "../rights";
import {
  NewReceiver,
  TestButton,
  configPath,
  fetchConfig,
  hasSent,
  isFailing,
  useReceivers,
  type Receiver,
} from "./new-receiver";
import { Tabs } from "./tabs";

const example = `alertmanager_config: |
  route:
    receiver: team
    group_by: [alertname]
  receivers:
    - name: team
      webhook_configs:
        - url: https://example.com/hook
`;

export function Receivers() {
  const [changes, setChanges] = useState(0);
  const mayEdit = useMay()("rules");
  const config = useLive(`${changes}`, 0, () => fetchConfig());
  const health = useReceivers(changes);
  return (
    <>
      <Tabs />
      {(health.failure || !!health.value?.length) && (
        <Await live={health}>
          {(receivers) =>
            receivers.length > 0 && (
              <Panel title="Receivers" note="They get this tenant's pages, and the cluster's Alertmanager does not.">
                {receivers.map((receiver) => (
                  <Health key={receiver.name} {...receiver} />
                ))}
              </Panel>
            )
          }
        </Await>
      )}
      {mayEdit ? (
        <Await live={config}>
          {({ text }) => (
            <>
              <Panel title="Add a receiver">
                <div class="form">
                  <NewReceiver first={text === undefined} done={() => setChanges(changes + 1)} />
                </div>
              </Panel>
              <Form saved={text} done={() => setChanges(changes + 1)} />
            </>
          )}
        </Await>
      ) : (
        <p class="muted">
          {health.value?.length === 0 && "This tenant has no receivers of its own. "}Seeing and changing the routes
          needs a token with the rules scope.
        </p>
      )}
    </>
  );
}

function Health(receiver: Receiver) {
  const { name, integrations = [] } = receiver;
  const may = useMay();
  const [failing, sent] = [isFailing(receiver), hasSent(receiver)];
  const at = (time: string) => clock(Date.parse(time) / 1000);
  return (
    <div class="rule receiver">
      <Status tone={failing ? "bad" : sent ? "good" : "quiet"}>
        {failing ? "failing" : sent ? "working" : "idle"}
      </Status>
      <div>
        <b>{name}</b>
        {integrations.length === 0 && <p class="muted">Sends nothing.</p>}
        {integrations.map((i) => (
          <p class={i.failingSince ? "bad toned" : "muted"}>
            {i.name}:{" "}
            {i.failingSince
              ? `failing since ${at(i.failingSince)}. ${sentence(i.lastNotifyAttemptError ?? "")}`
              : i.lastNotified
                ? `last sent at ${at(i.lastNotified)}`
                : "nothing sent lately"}
          </p>
        ))}
        {may("rules") && integrations.length > 0 && <TestButton name={name} />}
      </div>
    </div>
  );
}

function Form({ saved, done }: { saved?: string; done: () => void }) {
  const [text, setText] = useState(saved ?? example);
  const { run, busy, failure } = useAction();
  useLeavingGuard(text !== (saved ?? example) && !busy);
  const change = (init: RequestInit) =>
    run(async (tenant) => {
      const { text: present, headers } = await fetchConfig(tenant);
      if (present !== saved && !confirm("Someone else has changed this since you opened it. Replace theirs?")) return;
      await request(configPath, { ...init, headers }, tenant).catch((failure: Failure) => {
        throw failure.status === 412 ? new Failure(412, "someone else has just changed this") : failure;
      });
      done();
    });
  return (
    <>
      {saved === undefined && (
        <Notice tone="warn" title="Saving takes this tenant's pages away from the cluster's Alertmanager.">
          The tenant has no receivers, so its alerts go to the Alertmanager that an administrator has named, if there is
          one. Put everyone who should be paged into this example before you save it.
        </Notice>
      )}
      <Panel
        title="Routes and receivers"
        note="Alertmanager's format. A secret is shown as <secret>, and is kept if you leave it so."
      >
        <textarea
          class="config"
          spellcheck={false}
          wrap="off"
          aria-label="Configuration"
          value={text}
          onInput={(e) => setText(e.currentTarget.value)}
        />
      </Panel>
      <Refused failure={failure} />
      <div class="row">
        <button
          class="primary save"
          disabled={busy || text === saved}
          onClick={() => change({ method: "POST", body: text })}
        >
          Save
        </button>
        {saved !== undefined && (
          <button
            onClick={() =>
              confirm("Delete all routes and receivers? Pages then go to the cluster's Alertmanager, if it has one.") &&
              change({ method: "DELETE" })
            }
          >
            Delete
          </button>
        )}
      </div>
    </>
  );
}
