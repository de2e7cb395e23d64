import type { Labels } from "./api";

export const count = (n: number) => Math.round(n).toLocaleString("en");

export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** At most six significant digits, with an SI prefix from ten thousand up. */
export function quantity(v: number) {
  const size = Math.abs(v);
  if (!isFinite(v) || size >= 1e18 || (size < 1e-4 && v !== 0)) return v.toExponential(2);
  const power = size < 1e4 ? 0 : Math.floor(Math.log10(size) / 3);
  return Number((v / 1000 ** power).toPrecision(6)) + " kMGTP"[power].trim();
}

export function bytes(n: number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${(n / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** Like "45s" or "2m 5s": the two largest units. */
export function span(seconds: number) {
  const s = Math.max(0, Math.round(seconds));
  const parts = [Math.floor(s / 86400), Math.floor(s / 3600) % 24, Math.floor(s / 60) % 60, s % 60];
  const first = parts.findIndex(Boolean);
  return parts.flatMap((n, i) => (n && i <= first + 1 ? n + "dhms"[i] : [])).join(" ") || "0s";
}

const unitSeconds: Record<string, number> = {
  ms: 0.001,
  s: 1,
  m: 60,
  h: 3600,
  d: 86400,
  w: 604800,
  M: 2592000,
  y: 31536000,
};

/** The seconds in a duration that a program wrote, like "1h30m", "90" or "6M" for months. It is 0 for anything else. */
export function seconds(duration: string) {
  const text = duration.replaceAll(" ", "");
  if (!/^(\d+(\.\d+)?|(\d+(ms|[smhdwMy]))+)$/.test(text)) return 0;
  return [...text.matchAll(/([\d.]+)(\D*)/g)].reduce((sum, [, n, unit]) => sum + +n * (unitSeconds[unit] ?? 1), 0);
}

const unitWords = {
  y: /^(y|years?)$/i,
  w: /^(w|weeks?)$/i,
  d: /^(d|days?)$/i,
  h: /^(h|hrs?|hours?)$/i,
  m: /^(m|[Mm]in(ute)?s?)$/,
  s: /^(s|sec(ond)?s?)$/i,
  ms: /^ms$/,
};

/**
 * Turns a duration that a person typed, like "5 min" or "1.5h", into Prometheus's form. It is undefined for what has no
 * single meaning, such as "2", or "5M", which other tools take for months.
 */
export function duration(typed: string) {
  if (/^(0|(\d+y)?(\d+w)?(\d+d)?(\d+h)?(\d+m)?(\d+s)?(\d+ms)?)$/.test(typed)) return typed;
  const parts = [...typed.matchAll(/(\d*\.?\d+) *([a-z]+) */giy)];
  const sizeOf = (word: string) => unitSeconds[Object.entries(unitWords).find(([, is]) => is.test(word))?.[0] ?? ""];
  const ms = Math.round(parts.reduce((sum, [, n, word]) => sum + +n * sizeOf(word) * 1000, 0));
  if (parts.map(([whole]) => whole).join("") !== typed || !Number.isSafeInteger(ms)) return undefined;
  const unit = ["d", "h", "m", "s"].find((unit) => ms % (unitSeconds[unit] * 1000) === 0);
  return unit ? ms / 1000 / unitSeconds[unit] + unit : `${ms}ms`;
}

/** The browser's time zone, in which all times are shown, like "UTC" or "GMT+1". */
export const zone = () =>
  new Intl.DateTimeFormat("en", { timeZoneName: "short" }).formatToParts().find((p) => p.type === "timeZoneName")!
    .value;

/** Local time, like "2027-01-01 14:30:05". */
export const moment = (t: number) => new Date(t * 1000).toLocaleString("sv");

/** The time that a person typed, in the browser's zone unless it names one, or NaN. A date alone is the end of its day. */
export function typedMoment(typed: string) {
  const [, day, hour = "24", rest = ":00"] =
    typed.match(/^(\d{4}-\d\d-\d\d)(?:[ T](\d\d?)(:\d\d(?::[\d.]+)?(?:Z|[+-]\d\d:\d\d)?))?$/) ?? [];
  // Date takes the 30th of February for a day in March.
  return new Date(day).toJSON()?.startsWith(day) ? Date.parse(`${day}T${hour.padStart(2, "0")}${rest}`) / 1000 : NaN;
}

/** A moment, without the date if it is today's. */
export const clock = (t: number) => moment(t).replace(moment(Date.now() / 1000).slice(0, 11), "");

export const sentence = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);

/** A label's name as PromQL takes it. */
export const labelName = (name: string) => (/^[a-z_][\w.]*$/i.test(name) ? name : JSON.stringify(name));

/** PromQL that selects a metric. */
export const selector = (name: string) => (/^[a-z_:][\w:.]*$/i.test(name) ? name : `{${JSON.stringify(name)}}`);

/** A regular expression that matches just this text. */
export const literal = (text: string) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");

export const pairs = (labels: Labels) => Object.entries(labels).filter(([name]) => name !== "__name__");
