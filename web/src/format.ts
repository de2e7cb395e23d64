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

/** The seconds in a duration like "1h30m" or "90". It is 0 for anything else. */
export function seconds(duration: string) {
  const text = duration.replaceAll(" ", "");
  if (!/^(\d+(\.\d+)?|(\d+(ms|[smhdwMy]))+)$/.test(text)) return 0;
  return [...text.matchAll(/([\d.]+)(\D*)/g)].reduce((sum, [, n, unit]) => sum + +n * (unitSeconds[unit] ?? 1), 0);
}

/** Local time, like "2027-01-01 14:30:05". */
export const moment = (t: number) => new Date(t * 1000).toLocaleString("sv");

/** The same, without the date if it is today's. */
export const clock = (t: number) => moment(t).replace(moment(Date.now() / 1000).slice(0, 11), "");

export const sentence = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);

/** A label's name as PromQL takes it. */
export const labelName = (name: string) => (/^[a-z_][\w.]*$/i.test(name) ? name : JSON.stringify(name));

/** PromQL that selects a metric. */
export const selector = (name: string) => (/^[a-z_:][\w:.]*$/i.test(name) ? name : `{${JSON.stringify(name)}}`);

/** A regular expression that matches just this text. */
export const literal = (text: string) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");

export const pairs = (labels: Labels) => Object.entries(labels).filter(([name]) => name !== "__name__");
