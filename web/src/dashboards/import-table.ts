// The names of an imported table's columns, which the common format keeps in a transformation or in styles.

import type { Foreign } from "./import";

/** A table here always has one row for each set of labels, which is what the first three are used for. */
const followed = ["merge", "joinByField", "seriesToColumns", "organize"];

const inUse = (p: Foreign): Foreign[] => (p.transformations ?? []).filter((t: Foreign) => !t.disabled);

export const hasOtherTransformations = (p: Foreign, isTable: boolean) =>
  inUse(p).some((t) => !isTable || !followed.includes(t.id));

/** The new name of each field that has one, by its first name. A hidden field's is empty. */
function namesOf(p: Foreign) {
  const names = new Map<string, string>();
  const rename = (present: string, name: string) =>
    names.set([...names].find(([, renamed]) => renamed === present)?.[0] ?? present, name);
  for (const { options = {} } of inUse(p).filter((t) => t.id === "organize")) {
    const hidden = Object.keys(options.excludeByName ?? {}).filter((field) => options.excludeByName[field]);
    for (const field of hidden) rename(field, "");
    for (const [field, name] of Object.entries<string>(options.renameByName ?? {}))
      if (name && !hidden.includes(field)) rename(field, name);
  }
  for (const { pattern, alias, type } of p.styles ?? [])
    if (pattern && (alias || type === "hidden")) rename(pattern, type === "hidden" ? "" : alias);
  // Overrides of other columns are converted as those of any panel are.
  for (const { matcher, properties = [] } of p.fieldConfig?.overrides ?? []) {
    const name = properties.find(({ id }: Foreign) => id === "displayName")?.value;
    if (name && matcher?.id === "byName" && /^[\w.]+$/.test(matcher.options)) names.set(matcher.options, name);
  }
  return names;
}

/** Gives each query's column its name as a legend, and leaves out those that are hidden. */
export function namedColumns(p: Foreign, targets: Foreign[]) {
  const names = namesOf(p);
  const nameOf = (t: Foreign) =>
    names.get(`Value #${t.refId}`) ?? (targets.length === 1 ? names.get("Value") : undefined);
  const shown = targets.filter((t) => nameOf(t) !== "");
  // A join numbers the copies of a label, of which a table here has one. It is hidden only if no copy is named.
  const labels = new Map<string, string>();
  for (const [field, name] of names) {
    if (/^(Value|Time)( |$)|^\//.test(field)) continue;
    const [, label, copy] = field.match(/^(.*?)(?: (\d+))?$/s)!;
    if (name || (!labels.has(label) && (!copy || hidesAllCopies(names, label, targets.length))))
      labels.set(label, name);
  }
  return {
    // Without any query there would be no rows.
    targets: (shown.length > 0 ? shown : targets).map((t) => ({ ...t, legendFormat: nameOf(t) || t.legendFormat })),
    headings: labels.size > 0 ? Object.fromEntries(labels) : undefined,
  };
}

const hidesAllCopies = (names: Map<string, string>, label: string, copies: number) =>
  Array.from({ length: copies }, (_, i) => names.get(`${label} ${i + 1}`)).every((name) => name === "");
