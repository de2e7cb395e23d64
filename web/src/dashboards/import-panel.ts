import { literal } from "../format";
import type { Statistic } from "../graph/line";
import { units } from "../graph/units";
import type { Tone } from "../parts";
import type { Foreign, LeaveOut } from "./import";
import { hasOtherTransformations, namedColumns } from "./import-table";
import { columns, regexOf, type Override, type Panel } from "./model";
import { unknownFormats } from "./variables";

const types: Record<string, Panel["type"]> = {
  timeseries: "timeseries",
  graph: "timeseries",
  heatmap: "heatmap",
  stat: "stat",
  singlestat: "stat",
  gauge: "gauge",
  bargauge: "bargauge",
  table: "table",
  "table-old": "table",
};

const statistics: Record<string, Statistic> = {
  min: "min",
  mean: "mean",
  avg: "mean",
  max: "max",
  sum: "sum",
  total: "sum",
  last: "last",
  lastNotNull: "last",
  current: "last",
};

const numberOf = (value: Foreign) => (isNaN(parseFloat(value)) ? undefined : parseFloat(value));

export function convertPanel(p: Foreign, omit: LeaveOut): Panel | undefined {
  const type = types[p.type];
  if (!type) return void omit(p.libraryPanel ? "Panels from a library" : `Panels of type ${p.type}`);
  const shown: Foreign[] = (p.targets ?? []).filter((t: Foreign) => !t.hide);
  const queries = shown.filter((t) => t.expr && (t.datasource?.type ?? p.datasource?.type) !== "loki");
  const { targets, headings } = type === "table" ? namedColumns(p, queries) : { targets: queries, headings: undefined };
  if (queries.length < shown.length) omit("Queries that are not PromQL");
  if (shown.length < p.targets?.length) omit("Queries that were switched off");

  // Older panels keep in their axis, or in themselves, what newer ones have in fieldConfig.
  const [axis = {}] = p.yaxes ?? [];
  const field = {
    unit: axis.format ?? p.format,
    min: axis.min,
    max: axis.max,
    decimals: p.decimals,
    ...p.fieldConfig?.defaults,
  };
  for (const [what, used] of Object.entries(unsupported(p, field, targets))) if (used) omit(what);
  for (const format of targets.flatMap((t) => unknownFormats(t.expr))) omit(`The variable format ${format}`);
  const panel: Panel = {
    type,
    title: p.title,
    description: p.description || undefined,
    width: Math.round(
      p.repeat && p.repeatDirection !== "v" ? columns / (p.maxPerRow ?? 4) : (p.gridPos?.w ?? columns / 2),
    ),
    height: Math.max(2, Math.round(p.gridPos?.h ?? 8)),
    repeat: p.repeat || undefined,
    queries: targets.map((t) => ({
      expr: t.expr,
      legend: (t.legendFormat !== "__auto" && t.legendFormat) || undefined,
      instant: (t.instant && !t.range) || undefined,
    })),
    interval: [...targets, p].find((t) => t.interval)?.interval.replace(">", ""),
    unit: unitOf(type === "heatmap" ? (p.options?.yAxis?.unit ?? p.yAxis?.format) : field.unit, omit),
    decimals: numberOf(field.decimals),
    min: numberOf(field.min),
    max: numberOf(field.max),
    mappings: mappingsOf([...oldMappings(p), ...(field.mappings ?? [])], omit),
    overrides: overridesOf(p, targets, omit),
    headings,
  };
  if (type === "heatmap") return panel;
  return { ...panel, ...(type === "timeseries" ? graphOptions(p, field, omit) : figureOptions(p, field, omit)) };
}

/** What changes a reading and has no place in a Panel, with whether this panel uses it. */
function unsupported(p: Foreign, field: Foreign, targets: Foreign[]) {
  const { reduceOptions: reduced = {}, textMode, footer, calculate } = p.options ?? {};
  const type = types[p.type];
  return {
    Transformations: hasOtherTransformations(p, type === "table") || (field.custom?.transform ?? "none") !== "none",
    "A panel's own time range": p.timeFrom || p.timeShift,
    Links: p.links?.length || field.links?.length,
    "The choice of a label or field to show": reduced.fields || p.tableColumn,
    "Names shown in place of values": textMode === "name",
    "Names made from fields": field.displayName,
    "Statistics after the first": reduced.calcs?.length > 1 || p.columns?.length,
    "Values before a series' last": (reduced.values || type === "table") && targets.some((t) => !t.instant),
    "Text before or after a number": p.prefix || p.postfix,
    "Text for missing values": saysMoreThanMissing(field.noValue),
    "Gaps drawn as zero": p.nullPointMode === "null as zero",
    "Axes other than time": (p.xaxis?.mode ?? "time") !== "time",
    "Totals of tables": footer?.show,
    "Styles of columns": p.styles?.length,
    "Buckets counted from values": type === "heatmap" && (calculate || p.dataFormat === "timeseries"),
    "Differences between buckets": type !== "heatmap" && targets.some((t) => t.format === "heatmap"),
  };
}

const saysMoreThanMissing = (text = "") => !/^(|-|n\/a|no data)$/i.test(text);

function unitOf(unit: string | undefined, omit: LeaveOut) {
  if (!unit || unit in units) return unit || undefined;
  if (unit.startsWith("suffix:")) return unit.replace("suffix:", "").trim();
  omit(`The unit ${unit}`);
}

function statisticsOf(names: string[], omit: LeaveOut) {
  return names.flatMap((name) => statistics[name] ?? (omit(`The statistic ${name}`), []));
}

function graphOptions(p: Foreign, { custom = {}, thresholds }: Foreign, omit: LeaveOut): Partial<Panel> {
  const stacking = custom.stacking?.mode ?? (p.stack ? (p.percentage ? "percent" : "normal") : "none");
  const { showLegend = p.legend?.show, displayMode, calcs } = p.options?.legend ?? {};
  if ((custom.scaleDistribution?.type ?? "linear") !== "linear" || p.yaxes?.[0]?.logBase > 1) omit("Logarithmic axes");
  if ((custom.drawStyle ?? "line") !== "line" || p.bars) omit("Bars and points, which become lines");
  if ((thresholds && (custom.thresholdsStyle?.mode ?? "off") !== "off") || p.thresholds?.length)
    omit("Thresholds on graphs");
  const named = calcs ?? Object.keys(statistics).filter((name) => p.legend?.[name]);
  return {
    stacked: stacking !== "none" || undefined,
    shares: stacking === "percent" || undefined,
    filled: (custom.fillOpacity ?? p.fill) > 0 || undefined,
    axisLabel: custom.axisLabel || p.yaxes?.[0]?.label || undefined,
    legend: showLegend === false || displayMode === "hidden" ? undefined : statisticsOf(named, omit),
  };
}

function figureOptions(p: Foreign, field: Foreign, omit: LeaveOut): Partial<Panel> {
  const [reduce] = statisticsOf(
    p.options?.reduceOptions?.calcs ?? (p.type === "singlestat" ? [p.valueName ?? "avg"] : []),
    omit,
  );
  if (typeof p.thresholds === "string" && p.thresholds) omit("Thresholds of the oldest form");
  const uncoloured =
    p.options?.colorMode === "none" || p.type === "table" || (field.color?.mode ?? "thresholds") !== "thresholds";
  const { mode, steps = [] } = (!uncoloured && field.thresholds) || {};
  const min = field.min ?? 0;
  const max = field.max ?? (field.unit === "percentunit" ? 1 : 100);
  const absolute = (value: number) => (mode === "percentage" ? min + (value / 100) * (max - min) : value);
  // The first step is the base, whatever value it has.
  const thresholds = steps.map((s: Foreign, i: number) => ({
    from: i > 0 ? absolute(s.value) : undefined,
    tone: toneOf(s.color),
  }));
  return { reduce, thresholds: thresholds.length > 0 ? thresholds : undefined };
}

const shades = /^(semi-dark|dark|super-light|light)-/;

/** The UI has three tones. A colour gets the one that is nearest in hue. */
function toneOf(colour = ""): Tone {
  const pixel = new OffscreenCanvas(1, 1).getContext("2d")!;
  pixel.fillStyle = colour.replace(shades, "");
  pixel.fillRect(0, 0, 1, 1);
  const [red, green, blue] = pixel.getImageData(0, 0, 1, 1).data;
  if (red <= blue || green > 1.1 * red) return "good";
  return green - blue > (red - blue) / 4 ? "warn" : "bad";
}

/** The oldest panels keep both kinds of mapping, and use one. Their successors number the kinds in the same way. */
const [exactValue, rangeOfValues] = [1, 2];

const oldMappings = ({ mappingType: type = exactValue, valueMaps, rangeMaps }: Foreign): Foreign[] =>
  ((type === rangeOfValues ? rangeMaps : valueMaps) ?? []).map((mapping: Foreign) => ({ ...mapping, type }));

function mappingsOf(mappings: Foreign[], omit: LeaveOut) {
  const texts: Record<string, string> = {};
  const add = (value: string, { text, color }: Foreign = {}) => {
    const number = numberOf(value);
    if (number === undefined) {
      if (saysMoreThanMissing(text)) omit("Text for what is not a number");
      return;
    }
    if (text) texts[number] ??= text;
    if (color) omit("Colours for exact values");
  };
  for (const { type, options = {}, value, text } of mappings) {
    if (type === "value") {
      for (const [value, result] of Object.entries<Foreign>(options)) add(value, result);
    } else if (type === exactValue) {
      add(value, { text });
    } else if (type === "special") {
      add(options.match, options.result);
    } else {
      omit("Text for ranges of values");
    }
  }
  return Object.keys(texts).length > 0 ? texts : undefined;
}

const exactly = (names: string[]) => `^(?:${names.map(literal).join("|")})$`;

function matcherOf({ id, options }: Foreign, targets: Foreign[]): Override | undefined {
  const queryOf = (refId: string) => ({ query: targets.findIndex((t) => t.refId === refId) });
  switch (id) {
    case "byFrameRefID":
      return queryOf(options);
    case "byName":
      // That is what a table calls the column of a query.
      return options.startsWith("Value #") ? queryOf(options.replace("Value #", "")) : { match: exactly([options]) };
    case "byNames":
      return { match: options.mode === "exclude" ? `^(?!${exactly(options.names)})` : exactly(options.names) };
    case "byRegexp":
      return { match: options.startsWith("/") ? options : `^(?:${options})$` };
  }
}

function propertyOf({ id, value }: Foreign, omit: LeaveOut): Override | void {
  switch (id) {
    case "color":
      return value?.fixedColor && { colour: value.fixedColor.replace(shades, "") };
    case "displayName":
      return value.includes("${") ? omit("Names made from fields") : { name: value };
    case "unit":
      return { unit: unitOf(value, omit) };
    case "custom.transform":
      return value === "negative-Y" ? { below: true } : omit(`The transform ${value}`);
    case "custom.stacking":
      return { stacked: value.mode !== "none" && value.group !== false };
    case "custom.fillOpacity":
      return { filled: value > 0 };
    case "custom.lineStyle":
      return { dashed: value.fill !== "solid" };
    case "custom.hideFrom":
      return value.viz ? { hidden: true } : value.legend ? omit("Hiding a series from the legend alone") : undefined;
    case "custom.lineWidth":
    case "custom.width":
    case "custom.align":
      return;
    default:
      omit(`Overrides of ${id.replace("custom.", "")}`);
  }
}

/** An older panel's override, in the newer form. */
const modernized = ({ alias = "", color, transform, stack, fill, dashes, yaxis }: Foreign) => ({
  matcher: { id: alias.startsWith("/") ? "byRegexp" : "byName", options: alias },
  properties: [
    color && { id: "color", value: { fixedColor: color } },
    transform && { id: "custom.transform", value: transform },
    stack !== undefined && { id: "custom.stacking", value: { mode: stack ? "normal" : "none" } },
    fill !== undefined && { id: "custom.fillOpacity", value: fill },
    dashes && { id: "custom.lineStyle", value: { fill: "dash" } },
    yaxis === 2 && { id: "custom.axisPlacement" },
  ].filter(Boolean),
});

function overridesOf(p: Foreign, targets: Foreign[], omit: LeaveOut) {
  const given = [...(p.seriesOverrides ?? []).map(modernized), ...(p.fieldConfig?.overrides ?? [])];
  const overrides = given.flatMap(({ matcher, properties = [] }): Override[] => {
    const which = matcherOf(matcher, targets);
    if (!which) omit(`Overrides that match ${matcher.id}`);
    const own = () => Object.assign({}, ...properties.map((property: Foreign) => propertyOf(property, omit)));
    // A table's overrides name its columns, which are its queries whatever their legends.
    const columnOf = (t: Foreign) => (targets.length === 1 ? "Value" : `Value #${t.refId}`);
    const isMeant = (t: Foreign) =>
      types[p.type] === "table" && !!which?.match && regexOf(which.match).test(columnOf(t));
    if (targets.some(isMeant)) return targets.flatMap((t, query) => (isMeant(t) ? [{ query, ...own() }] : []));
    // Other tools make up a name for a series without a legend, and here it has none to match.
    const unnamed = targets.some((t) => !t.legendFormat || t.legendFormat === "__auto");
    if (which?.match && unnamed) omit("Overrides of series that have no legend");
    return which ? [{ ...which, ...own() }] : [];
  });
  return overrides.length > 0 ? overrides : undefined;
}
