import { useRef, useState } from "preact/hooks";
import { Link, go, here, page, param } from "../address";
import { Failure } from "../api";
import { Editor } from "../explore/editor";
import { duration, seconds } from "../format";
import { useLeavingGuard } from "../leaving";
import { useAction, useLive } from "../live";
import { DurationInput, Input, Refused } from "../forms";
import { Await } from "../parts";
import { Backtest } from "./backtest";
import type { Edit, Place, Rule } from "./groups";
import { Pairs, pairsToSave } from "./pairs";

/** The YAML library is fetched only by those who edit rules. */
const groups = () => import("./groups");

const defaultInterval = "1m";

const nameOf = (rule: Rule) => rule.alert ?? rule.record;

/** Edits the rule that the address gives by namespace, group, index and name, or a new one for its query. */
export function RuleEditor() {
  const place = { namespace: param("namespace") || "main", group: param("group") || "alerts" };
  const index = param("index");
  const name = param("name");
  const live = useLive(JSON.stringify([place, index, name]), 0, async () => {
    if (!index) return {};
    const { rule } = await (await groups()).loadRule(place, +index);
    if (!rule || (name && nameOf(rule) !== name))
      throw new Failure(404, "there is no such rule; it may have been moved or deleted");
    return { rule };
  });
  return <Await live={live}>{({ rule }) => <Form old={rule} initialPlace={place} />}</Await>;
}

function Form({ old, initialPlace }: { old?: Rule; initialPlace: Place }) {
  const [initial] = useState<Rule>(
    old ?? { alert: "", expr: param("query"), for: "5m", labels: { severity: "page" }, annotations: { summary: "" } },
  );
  const [rule, setRule] = useState(initial);
  const [initialPairs] = useState({
    labels: Object.entries(initial.labels ?? {}),
    annotations: Object.entries(initial.annotations ?? {}),
  });
  const [pairs, setPairs] = useState(initialPairs);
  const [place, setPlace] = useState(initialPlace);
  const [newInterval, setNewInterval] = useState(defaultInterval);
  const { value: existing } = useLive(JSON.stringify(place), 0, async () => (await groups()).loadRule(place, 0));
  const interval = existing?.rule ? existing.interval || defaultInterval : newInterval;
  const { run, busy, failure } = useAction();
  const change = (changes: Partial<Rule>) => setRule({ ...rule, ...changes });
  const recording = rule.record !== undefined;
  useLeavingGuard((rule !== initial || pairs !== initialPairs) && !busy);
  const durations = { For: rule.for, "Keep firing for": rule.keep_firing_for, "The new group runs every": interval };
  const [unclearField] = Object.entries(durations).find(([, text = ""]) => duration(text) === undefined) ?? [];
  const tries = useRef<Edit>({ sent: [], places: [] });
  const edited = (): Rule => {
    if (unclearField) throw new Failure(400, `“${unclearField}” needs a duration like 30s, 5m or 2h`);
    return {
      ...rule,
      labels: pairsToSave("label", pairs.labels, old?.labels),
      annotations: pairsToSave("annotation", pairs.annotations, old?.annotations),
    };
  };
  const store = (wanted: () => Rule | undefined) =>
    run(
      async (tenant) => {
        const rule = wanted();
        await (await groups()).saveRule(tenant, place, { ...tries.current, old, rule }, interval);
        return rule;
      },
      (saved) => {
        // Back must not open the rule that has moved up to this index, which may have the same name.
        if (!saved) history.replaceState(null, "", here({ index: "deleted" }));
        go(page("/alerts", { open: `${place.namespace}/${place.group}` }));
      },
    );
  const timing = {
    interval: seconds(interval) || 60,
    pendingFor: seconds(rule.for ?? ""),
    keepFor: seconds(rule.keep_firing_for ?? ""),
  };
  return (
    <>
      <div class="row">
        <h1>
          <Link class="muted" to={page("/alerts")}>
            Rules /
          </Link>{" "}
          {old ? nameOf(old) : "New alert"}
          {old && <small>{`${place.namespace} / ${place.group}`}</small>}
        </h1>
        <span class="spacer" />
        {old && (
          <button onClick={() => confirm(`Delete the rule “${nameOf(old)}”?`) && store(() => undefined)}>Delete</button>
        )}
        <button class="primary save" disabled={busy} onClick={() => store(edited)}>
          Save
        </button>
      </div>
      <Refused failure={failure} />
      <Editor field query={rule.expr.trim()} run={(expr) => expr !== rule.expr.trim() && change({ expr })} />
      <div class="fields">
        <Input
          label="Name"
          value={nameOf(rule)}
          set={(name) => change(recording ? { record: name } : { alert: name })}
        />
        {!recording && (
          <>
            <DurationInput
              label="For"
              placeholder="0s"
              value={rule.for}
              set={(text) => change({ for: text || undefined })}
            />
            <DurationInput
              label="Keep firing for"
              placeholder="0s"
              value={rule.keep_firing_for}
              set={(text) => change({ keep_firing_for: text || undefined })}
            />
          </>
        )}
        {!old && (
          <>
            <Input
              label="Namespace"
              value={place.namespace}
              set={(name) => setPlace({ ...place, namespace: name || initialPlace.namespace })}
            />
            <Input
              label="Group"
              value={place.group}
              set={(name) => setPlace({ ...place, group: name || initialPlace.group })}
            />
            {!existing?.rule && (
              <DurationInput
                label="The new group runs every"
                value={newInterval}
                set={(text) => setNewInterval(text || defaultInterval)}
              />
            )}
          </>
        )}
      </div>
      {!recording && rule.expr && !unclearField && <Backtest expr={rule.expr} timing={timing} />}
      <div class="pairs">
        <Pairs what="Label" rows={pairs.labels} set={(labels) => setPairs({ ...pairs, labels })} />
        {!recording && (
          <Pairs
            what="Annotation"
            rows={pairs.annotations}
            set={(annotations) => setPairs({ ...pairs, annotations })}
          />
        )}
      </div>
    </>
  );
}
