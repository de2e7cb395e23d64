import type { Labels } from "../api";
import { labelName } from "../format";

export interface Matcher {
  name: string;
  value: string;
  isRegex: boolean;
  isEqual?: boolean;
}

export const operatorOf = ({ isEqual = true, isRegex }: Matcher) =>
  isRegex ? (isEqual ? "=~" : "!~") : isEqual ? "=" : "!=";

export const printMatcher = (m: Matcher) => labelName(m.name) + operatorOf(m) + JSON.stringify(m.value);

export const matchersFor = (labels: Labels) =>
  Object.entries(labels)
    .map(([name, value]) => printMatcher({ name, value, isRegex: false }))
    .join(", ");

/** Reads a list like {a="b", c=~d.*}, in which braces and quotes may be left out. It is undefined if that is no such list. */
export function parseMatchers(text: string) {
  const list = text
    .trim()
    .replace(/^\{(.*)\}$/s, "$1")
    .trim();
  // A name without double quotes must be plain. A value without them must not look like further matchers, hold a brace
  // or a curly double quote, or begin with any quote.
  const one =
    /\s*("(?:[^"\\]|\\.)*"|[\p{L}\p{N}_.:/-]+)\s*(=~|!~|!=|=)\s*("(?:[^"\\]|\\.)*"|[^\s",=~{}'`“”„«»‘’][^",=~{}“”„«»]*?|)\s*(?:,|$)/guy;
  const found = [...list.matchAll(one)];
  if (found.length === 0 || found.map(([whole]) => whole).join("") !== list) return undefined;
  // Nor may it hold an invisible character, or have a quotation mark of any script at either end.
  const misleading = /\p{Cf}|\p{DI}|^[\p{Pi}\p{Pf}‚「『＂＇]|[\p{Pi}\p{Pf}」』＂＇'`]$/u;
  if (found.some(([, , , value]) => !value?.startsWith('"') && misleading.test(value ?? ""))) return undefined;
  return found.map(([, name, operator, value]): Matcher => ({
    name: unquote(name),
    value: unquote(value),
    isRegex: operator.endsWith("~"),
    isEqual: operator.startsWith("="),
  }));
}

/** A backslash that escapes nothing stands for itself, as it does in amtool. */
const unquote = (text: string) =>
  text.startsWith('"') ? text.slice(1, -1).replace(/\\(["\\n])/g, (_, c) => (c === "n" ? "\n" : c)) : text;
