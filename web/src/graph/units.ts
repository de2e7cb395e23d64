// Units have the names that the common dashboard JSON gives them, so an import keeps them as they are.

import { now } from "../api";
import { moment, span } from "../format";

/** Without decimals, it keeps about four significant digits. */
type Format = (value: number, decimals?: number) => string;

const digits: Format = (v, decimals) =>
  decimals === undefined
    ? `${Number(Math.abs(v) >= 1000 ? v.toFixed(0) : v.toPrecision(4))}`
    : v.toFixed(Math.min(Math.max(decimals, 0), 10));

const plain =
  (suffix: string, factor = 1): Format =>
  (v, decimals) =>
    digits(v * factor, decimals) + suffix;

/** Writes a value in the largest unit that it reaches. The units come in rising order. */
const scaled =
  (units: [size: number, suffix: string][], factor = 1): Format =>
  (v, decimals) => {
    const unitOf = (v: number) => units.findLast(([size]) => Math.abs(v || 1) >= size) ?? units[0];
    const [reached] = unitOf(v * factor);
    // Rounding may take it up to the next unit.
    const [size, suffix] = unitOf(+digits((v * factor) / reached, decimals) * reached || v * factor);
    return digits((v * factor) / size, decimals) + suffix;
  };

const powers = (base: number, suffixes: string[], factor = 1) =>
  scaled(
    suffixes.map((suffix, i) => [base ** i, suffix]),
    factor,
  );
const prefixes = ["", "k", "M", "G", "T", "P"];
const si = (unit: string, factor = 1) =>
  powers(
    1000,
    prefixes.map((p) => ` ${p}${unit}`),
    factor,
  );
const iec = (unit: string, factor = 1) =>
  powers(
    1024,
    prefixes.map((p) => ` ${p && p.toUpperCase() + "i"}${unit}`),
    factor,
  );
const counted = (what: string) =>
  powers(
    1000,
    prefixes.map((p) => `${p} ${what}`.trimEnd()),
  );
const time = (factor: number) =>
  scaled(
    [
      [1e-9, " ns"],
      [1e-6, " µs"],
      [1e-3, " ms"],
      [1, " s"],
      [60, " min"],
      [3600, " h"],
      [86400, " d"],
    ],
    factor,
  );

export const units: Record<string, Format> = {
  short: counted(""),
  none: plain(""),
  percent: plain("%"),
  percentunit: plain("%", 100),
  bytes: iec("B"),
  kbytes: iec("B", 2 ** 10),
  mbytes: iec("B", 2 ** 20),
  gbytes: iec("B", 2 ** 30),
  bits: iec("b"),
  binBps: iec("B/s"),
  binbps: iec("b/s"),
  decbytes: si("B"),
  deckbytes: si("B", 1e3),
  decmbytes: si("B", 1e6),
  decbits: si("b"),
  Bps: si("B/s"),
  bps: si("b/s"),
  ns: time(1e-9),
  µs: time(1e-6),
  ms: time(1e-3),
  s: time(1),
  m: time(60),
  h: time(3600),
  d: time(86400),
  dtdurations: span,
  dateTimeAsIso: (ms) => moment(ms / 1000),
  dateTimeFromNow: (ms) => (ms / 1000 > now() ? `in ${span(ms / 1000 - now())}` : `${span(now() - ms / 1000)} ago`),
  ops: counted("ops/s"),
  reqps: counted("req/s"),
  rps: counted("reads/s"),
  wps: counted("writes/s"),
  iops: counted("io/s"),
  pps: counted("p/s"),
  cps: counted("/s"),
  eps: counted("events/s"),
  hertz: si("Hz"),
  watt: si("W"),
  volt: si("V"),
  amp: si("A"),
  joule: si("J"),
  celsius: plain(" °C"),
  rotrpm: plain(" rpm"),
  bool: (v) => (v ? "True" : "False"),
  bool_yes_no: (v) => (v ? "Yes" : "No"),
  bool_on_off: (v) => (v ? "On" : "Off"),
};

/** A unit that is not known is written after the number as it is. */
export function formatter(unit = "short", decimals?: number) {
  const format = Object.hasOwn(units, unit) ? units[unit] : counted(unit);
  return (v: number) => (isFinite(v) ? format(v, decimals) : `${v}`);
}

/** Whether a unit's round numbers are powers of two. */
export const isBinary = (unit = "") => /^([kmg]?bytes|bits|bin.*)$/.test(unit);
