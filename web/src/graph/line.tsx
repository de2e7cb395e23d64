import type { Labels } from "../api";
import { SeriesName } from "../parts";

/** A series as it is drawn. */
export interface Line {
  labels: Labels;
  /** What it is called, if not by its labels. */
  name?: string;
  values: (number | null)[];
  format: (value: number) => string;
  colour?: string;
  stacked?: boolean;
  /** Whether it is mirrored below the axis, as what is sent often is beneath what is received. */
  below?: boolean;
  dashed?: boolean;
  filled?: boolean;
}

// A canvas does not follow the theme, so these are legible on both.
const palette = [
  "#1799a6",
  "#e08a2b",
  "#7a6ff0",
  "#5aa545",
  "#d8609f",
  "#3f84e5",
  "#b39a1e",
  "#a9714b",
  "#8796a3",
  "#e0655a",
];

/**
 * A colour that a dashboard asks for was picked for one theme, so it keeps its hue and gets a middling lightness.
 * Two shades of one hue then differ in their chroma instead.
 */
export const colourOf = ({ colour }: Line, index: number) =>
  colour && CSS.supports("color", colour)
    ? `oklch(from ${colour} calc(0.42 + l * 0.38) clamp(0, c * 3 - 0.2, 0.17) h / 1)`
    : palette[index % palette.length];

export const LineName = ({ line }: { line: Pick<Line, "name" | "labels"> }) =>
  line.name ? <span>{line.name}</span> : <SeriesName labels={line.labels} />;

const sum = (values: number[]) => values.reduce((a, b) => a + b);

const statistics = {
  min: (values: number[]) => values.reduce((a, b) => Math.min(a, b)),
  mean: (values: number[]) => sum(values) / values.length,
  max: (values: number[]) => values.reduce((a, b) => Math.max(a, b)),
  sum,
  last: (values: number[]) => values.at(-1)!,
};

export type Statistic = keyof typeof statistics;

export const statisticNames = Object.keys(statistics) as Statistic[];

/** It is undefined if there are no values. */
export function reduce(values: (number | null)[], statistic: Statistic) {
  const present = values.filter((v) => v !== null);
  return present.length > 0 ? statistics[statistic](present) : undefined;
}
