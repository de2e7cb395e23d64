// Reads and changes one rule in a group's YAML, and leaves the rest of the file as it was, comments included.

import { YAMLSeq, isMap, isNode, parseDocument, visit, type Document, type YAMLMap } from "yaml";
import { Failure, request, unchangedSince, unlessMissing, type Labels } from "../api";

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

export interface Edit {
  old?: Rule;
  rule?: Rule;
  /** What earlier tries sent in place of old. One whose answer was lost may have been saved. saveRule adds to it. */
  sent: (Rule | undefined)[];
  /** Where they sent it. */
  places: Place[];
}

/** A browser reads the names . and .. as steps in a path, however they are escaped, and would ask for another group. */
function segment(name: string) {
  if (name === "." || name === "..")
    throw new Failure(400, `a browser cannot reach a group or namespace named “${name}”; use another name`);
  return encodeURIComponent(name);
}

const root = ({ namespace }: Place) => `/prometheus/config/v1/rules/${segment(namespace)}`;
const path = (place: Place) => `${root(place)}/${segment(place.group)}`;

// The failsafe schema keeps every value as the text that it is, as Prometheus does.
const parse = (text: string): Document => parseDocument(text, { schema: "failsafe", merge: true });

async function fetchGroup(place: Place, tenant?: string) {
  const response = await request(path(place), {}, tenant).catch(unlessMissing);
  return { group: parse((await response?.text()) ?? ""), headers: unchangedSince(response) };
}

const rulesOf = (group: Document): Rule[] => group.toJS()?.rules ?? [];

/** Gives the group's interval, and the rule at an index if there is one. */
export async function loadRule(place: Place, index: number) {
  const { group } = await fetchGroup(place);
  return { interval: (group.get("interval") as string) ?? "", rule: rulesOf(group).find((_, i) => i === index) };
}

const changedMeanwhile = () =>
  new Failure(409, "someone else has changed this rule since you opened it; load the page again");

/**
 * Replaces a rule, adds one if there is no old one, or removes it if there is no new one. The group is fetched
 * afresh, so that others' changes to its other rules are kept. An interval is given only to a new group.
 */
export async function saveRule(tenant: string, place: Place, edit: Edit, interval: string): Promise<unknown> {
  for (const earlier of edit.places.filter((earlier) => !same(earlier, place))) {
    const { group } = await fetchGroup(earlier, tenant);
    if (rulesOf(group).some((r) => edit.sent.some((own) => same(r, own))))
      throw new Failure(
        409,
        `an earlier try has saved this rule in ${earlier.namespace} / ${earlier.group}; save it there, or delete it there first`,
      );
  }
  return tryToSave(tenant, place, edit, interval).catch((failure: Failure) => {
    if (failure.status !== 412) throw failure;
    edit.sent.pop(); // Another change came between the read and the write, so this one was not made.
    return saveRule(tenant, place, edit, interval);
  });
}

async function tryToSave(tenant: string, place: Place, { old, rule, sent, places }: Edit, interval: string) {
  const { group, headers } = await fetchGroup(place, tenant);
  if (!group.has("name")) {
    group.set("name", place.group);
    group.set("interval", interval);
  }
  if (!(group.get("rules") instanceof YAMLSeq)) group.set("rules", new YAMLSeq());
  const before = rulesOf(group);
  const found = [old, ...sent].map((own) => before.findIndex((r) => same(r, own))).find((i) => i >= 0);
  if (found === undefined && old && !sent.includes(undefined)) throw changedMeanwhile();
  if (found === undefined && !rule) return;
  const index = found ?? before.length;
  sent.push(rule);
  places.push(place);
  const wanted = { ...group.toJS(), rules: rule ? before.toSpliced(index, 1, rule) : before.toSpliced(index, 1) };
  if (wanted.rules.length === 0) return request(path(place), { method: "DELETE", headers }, tenant);

  // Through an alias, an edit may reach other rules or miss its own. The rules that have any are then written out.
  const body = edited(group.clone(), index, rule, wanted) ?? edited(writtenOut(group), index, rule, wanted);
  if (!body)
    throw new Failure(
      422,
      "the group's YAML shares parts of this rule, so it cannot be changed alone here; edit the group's file",
    );
  return request(root(place), { method: "POST", body, headers }, tenant);
}

/** Compares two values whatever the order of their keys. */
function same(a: unknown, b: unknown) {
  const sorted = (_: string, v: unknown) =>
    isPlain(v) ? Object.fromEntries(Object.entries(v).sort(([x], [y]) => (x < y ? -1 : 1))) : v;
  return JSON.stringify(a, sorted) === JSON.stringify(b, sorted);
}

type Plain = Record<string, unknown>;

const isPlain = (v: unknown): v is Plain => typeof v === "object" && v !== null && !Array.isArray(v);

/** Gives the group's text with one rule changed, unless that would not read as what is wanted. */
function edited(group: Document, index: number, rule: Rule | undefined, wanted: unknown) {
  const rules = group.get("rules") as YAMLSeq;
  const node = rules.items[index];
  if (!rule) rules.delete(index);
  else if (isMap(node)) update(group, node, { ...rulesOf(group)[index] }, { ...rule });
  else rules.set(index, nodeOf(group, rule));
  try {
    const text = group.toString({ lineWidth: 0 });
    return same(parse(text).toJS(), wanted) ? text : undefined;
  } catch {
    return undefined; // An alias has lost its anchor.
  }
}

/** Touches only the values that differ. */
function update(group: Document, map: YAMLMap, old: Plain, next: Plain) {
  for (const name of Object.keys({ ...old, ...next })) {
    const [inner, before, after] = [map.get(name, true), old[name], next[name]];
    if (same(before, after)) continue;
    if (after === undefined) map.delete(name);
    else if (isMap(inner) && isPlain(before) && isPlain(after)) update(group, inner, before, after);
    else map.set(name, nodeOf(group, after));
  }
}

/** Texts that Prometheus would read as no value at all get quotes. */
function nodeOf(group: Document, value: unknown) {
  const node = group.createNode(value, { aliasDuplicateObjects: false });
  visit(node, {
    Scalar(_, scalar) {
      if (/^(|~|null)$/i.test(`${scalar.value}`)) scalar.type = "QUOTE_DOUBLE";
    },
  });
  return node;
}

/** Replaces each rule that has an alias by what it stands for. */
function writtenOut(group: Document) {
  const { items } = group.get("rules") as YAMLSeq;
  rulesOf(group).forEach((rule, i) => {
    const node = items[i];
    if (!isNode(node)) return;
    visit(node, {
      Alias() {
        items[i] = Object.assign(nodeOf(group, rule), { commentBefore: node.commentBefore });
        return visit.BREAK;
      },
    });
  });
  return group;
}
