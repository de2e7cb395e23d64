// A variable's value is in the address, as var-NAME. A variable may use those before it.

import { params } from "../address";
import { Failure, call, type Answer, type Labels } from "../api";
import { literal } from "../format";
import { ask, type Grid } from "../graph/result";
import { regexOf, type Variable } from "./model";

/** The value that stands for all options. */
export const all = "$__all";

export interface Resolved {
  variable: Variable;
  options: string[];
  picked: string[];
  /** The answer that the options came from, if any. */
  answer?: Answer<unknown>;
  /** Whether there are more options than these. */
  cut?: boolean;
  /** What is wrong with its definition. No query that uses it is run. */
  mistake?: string;
}

export const maxOptions = 2000;

export const valuesOf = ({ options, picked }: Resolved) => (picked.includes(all) ? options : picked);

/** Matches $name, ${name}, ${name:format} and [[name]]. */
const reference = /\$(\w+)|\$\{(\w+)(?::(\w+))?\}|\[\[(\w+)\]\]/g;

export const uses = (text: string, name: string) =>
  [...text.matchAll(reference)].some((m) => (m[1] ?? m[2] ?? m[4]) === name);

function fill(text: string, lookUp: (name: string, format?: string) => string | undefined) {
  return text.replace(
    reference,
    (whole, bare, braced, format, bracketed) => lookUp(bare ?? braced ?? bracketed, format) ?? whole,
  );
}

const allowsSeveral = (variable: Variable) => variable.multi || variable.all !== undefined;

/** The formats in a text, as in ${name:json}, that inMatcher does not know. */
export const unknownFormats = (text: string) =>
  [...text.matchAll(reference)]
    .map((m) => m[3])
    .filter((f) => f && !["pipe", "raw", "csv", "text", "regex"].includes(f));

/** A variable as it goes between the quotes of a matcher. One that can have several values is a regular expression. */
function inMatcher(resolved: Resolved, format?: string) {
  const { variable, picked } = resolved;
  if (picked.includes(all) && variable.all) return variable.all;
  const values = valuesOf(resolved);
  if (format === "pipe") return values.join("|");
  const several = allowsSeveral(variable) || format === "regex";
  const constant = variable.hidden && !variable.query && !several;
  if (format === "raw" || format === "csv" || format === "text" || constant) return values.join(",");
  const text = several ? values.map(literal).join("|") : (values[0] ?? "");
  const quoted = JSON.stringify(text).slice(1, -1);
  return several && values.length > 1 ? `(${quoted})` : quoted;
}

const named = (scope: Resolved[], name: string) => scope.find((r) => r.variable.name === name);

/** Puts variables into PromQL, and those that describe the grid. interval is the seconds between a series' points. */
export function inQuery(text: string, scope: Resolved[], { start, end, step }: Grid, interval: number) {
  const range = Math.floor((end - start) / step) * step;
  const builtIn = new Map([
    ["__interval", `${Math.ceil(step)}s`],
    ["__interval_ms", `${step * 1000}`],
    ["__rate_interval", `${Math.ceil(Math.max(step + interval, 4 * interval))}s`],
    ["__range", `${range}s`],
    ["__range_s", `${range}`],
    ["__range_ms", `${range * 1000}`],
    ["__from", `${Math.round((end - range) * 1000)}`],
    ["__to", `${Math.round(end * 1000)}`],
  ]);
  return fill(text, (name, format) => {
    const resolved = named(scope, name);
    if (resolved?.mistake) throw new Failure(400, `it uses $${name}, which has a mistake`);
    return resolved ? inMatcher(resolved, format) : builtIn.get(name);
  });
}

/** Advice for each variable that a query compares with = or != while it stands for a regular expression. */
export function matcherHints(text: string, scope: Resolved[]) {
  const isPattern = (r: Resolved) => allowsSeveral(r.variable) && inMatcher(r) !== valuesOf(r).join();
  return [...text.matchAll(/(!?=)\s*["']([^"']*)/g)].flatMap(([, operator, value]) =>
    scope
      .filter((r) => uses(value, r.variable.name) && isPattern(r))
      .map((r) => `Match $${r.variable.name} with ${operator[0]}~, since it can have several values.`),
  );
}

/** Puts variables into a title or a legend. */
export const inText = (text: string, scope: Resolved[]) =>
  fill(text, (name) =>
    named(scope, name)
      ?.picked.map((v) => (v === all ? "All" : v))
      .join(", "),
  );

const printed = ({ __name__ = "", ...labels }: Labels) =>
  `${__name__}{${Object.entries(labels)
    .map(([name, value]) => `${name}="${value}"`)
    .join(", ")}}`;

const listing = /^(label_values|label_names|metrics|query_result)\s*\((.*)\)$/s;

/** Whether typed options are a query. A list may have brackets too, as in "eu (west), us". */
export const isQuery = (text: string) => listing.test(text) || /^\w+(\(|\{|\s+(by|without)\s*\()/.test(text);

async function fetchOptions(query: string, grid: Grid, signal: AbortSignal): Promise<[Answer<unknown>, string[]]> {
  const [, kind, args = ""] = query.trim().match(listing) ?? [];
  const list = async (path: string, match?: string): Promise<[Answer<unknown>, string[]]> => {
    const form = {
      start: grid.start,
      end: grid.end,
      limit: maxOptions + 1,
      ...(match?.trim() && { "match[]": match }),
    };
    const answer = await call<Answer<string[]>>(`/api/v1/${path}`, signal, form);
    return [answer, answer.data];
  };
  if (kind === "label_names") return list("labels", args);
  if (kind === "metrics") return list("label/__name__/values", `{__name__=~${JSON.stringify(`.*(${args}).*`)}}`);
  if (kind === "label_values") {
    const comma = args.lastIndexOf(",");
    return list(`label/${encodeURIComponent(args.slice(comma + 1).trim())}/values`, args.slice(0, Math.max(0, comma)));
  }
  const { answer, series } = await ask(kind ? args : query, grid, true, maxOptions + 1, signal);
  return [answer, series.map((s) => `${printed(s.metric)} ${s.value?.[1]}`)];
}

async function resolveOne(variable: Variable, before: Resolved[], grid: Grid, signal: AbortSignal): Promise<Resolved> {
  const [answer, found] = variable.query
    ? await fetchOptions(inQuery(variable.query, before, grid, grid.step), grid, signal)
    : [undefined, variable.options ?? []];
  const regex = variable.regex && regexOf(inText(variable.regex, before));
  const kept = found.slice(0, maxOptions).flatMap((option) => {
    const match = regex ? option.match(regex) : undefined;
    return match === null ? [] : [match?.groups?.value ?? match?.[1] ?? option];
  });
  const options = [...new Set(kept)];
  if (variable.query) options.sort(new Intl.Collator("en", { numeric: true }).compare);

  // The address wins even over the options, so a link to a host that has gone does not show another host.
  const offered = variable.all === undefined ? options : [all, ...options];
  const initial = (variable.initial ?? []).filter((v) => offered.includes(v) || !(variable.query || variable.options));
  const picked = [params(`var-${variable.name}`), initial].find((values) => values.length > 0) ?? offered.slice(0, 1);
  return { variable, options, picked, answer, cut: found.length > maxOptions };
}

/** A name that two variables have, if there is one. */
export const sharedName = (variables: Variable[] = []) =>
  variables.map((v) => v.name).find((name, i, names) => names.indexOf(name) < i);

export async function resolve(variables: Variable[], grid: Grid, signal: AbortSignal) {
  const scope: Resolved[] = [];
  for (const variable of variables) {
    const mistaken = (failure: Failure): Resolved => {
      if (failure.status !== 400 && failure.status !== 422) throw failure;
      return { variable, options: [], picked: [], mistake: failure.message };
    };
    scope.push(await resolveOne(variable, scope, grid, signal).catch(mistaken));
  }
  return scope;
}

export const maxRepeats = 50;

/** A scope for each value of a variable, in which it has only that value. Without the variable there is one. */
export function repeated(scope: Resolved[], name = "") {
  const resolved = name ? named(scope, name) : undefined;
  const values = resolved ? valuesOf(resolved) : [];
  const scopes = values
    .slice(0, maxRepeats)
    .map((value) => scope.map((r) => (r === resolved ? { ...r, picked: [value] } : r)));
  return { scopes: scopes.length > 0 ? scopes : [scope], omitted: values.length - scopes.length };
}
