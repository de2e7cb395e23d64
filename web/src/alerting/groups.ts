// Reads and changes one rule in a group's YAML, and leaves the rest of the file as it was, comments included.

import { YAMLSeq, isMap, parseDocument, type Document } from "yaml";
import { Failure, request, unlessMissing, type Labels } from "../api";

export interface Rule {
  alert?: string;
  record?: string;
  expr: string;
  for?: string;
  keep_firing_for?: string;
  labels?: Labels;
  annotations?: Labels;
}

export interface Place {
  namespace: string;
  group: string;
}

const root = ({ namespace }: Place) => `/prometheus/config/v1/rules/${encodeURIComponent(namespace)}`;
const path = (place: Place) => `${root(place)}/${encodeURIComponent(place.group)}`;

async function fetchGroup(place: Place) {
  const response = await request(path(place)).catch(unlessMissing);
  // The failsafe schema keeps every value as the text that it is, as Prometheus does.
  return response && parseDocument(await response.text(), { schema: "failsafe", merge: true });
}

const rulesOf = (group?: Document): Rule[] => group?.toJS().rules ?? [];

/** Gives the group's interval, and the rule at an index if there is one. */
export async function loadRule(place: Place, index: number) {
  const group = await fetchGroup(place);
  return { interval: (group?.get("interval") as string) ?? "", rule: rulesOf(group).at(index) };
}

const changedMeanwhile = () =>
  new Failure(409, "someone else has changed this rule since you opened it; load the page again");

/**
 * Replaces a rule, adds one if there is no old one, or removes it if there is no new one. The group is fetched
 * afresh, so that others' changes to its other rules are kept. An interval is given only to a new group.
 */
export async function saveRule(place: Place, old: Rule | undefined, rule: Rule | undefined, interval: string) {
  const group: Document = (await fetchGroup(place)) ?? parseDocument("", { schema: "failsafe" });
  if (!group.has("name")) {
    group.set("name", place.group);
    group.set("interval", interval);
  }
  if (!(group.get("rules") instanceof YAMLSeq)) group.set("rules", new YAMLSeq());
  const rules = group.get("rules") as YAMLSeq;
  const index = rulesOf(group).findIndex((r) => JSON.stringify(r) === JSON.stringify(old));
  const node = rules.items[index];
  if (old && !node) throw changedMeanwhile();

  if (!rule) {
    rules.delete(index);
  } else if (!old || !isMap(node)) {
    rules.set(old ? index : rules.items.length, group.createNode(rule));
  } else {
    for (const name of Object.keys({ ...old, ...rule }) as (keyof Rule)[]) {
      if (rule[name] === undefined) node.delete(name);
      else if (JSON.stringify(rule[name]) !== JSON.stringify(old[name])) node.set(name, group.createNode(rule[name]));
    }
  }
  if (rules.items.length === 0) await request(path(place), { method: "DELETE" });
  else await request(root(place), { method: "POST", body: group.toString({ lineWidth: 0 }) });
}
