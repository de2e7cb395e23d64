// The panels that show each series as one number.

import { useState } from "preact/hooks";
import { pairs } from "../format";
import { LineName, reduce } from "../graph/line";
import { Bar } from "../parts";
import type { Data } from "./data";
import type { Panel } from "./model";

type Props = { panel: Panel; lines: Data["lines"] };

function readings({ panel, lines }: Props) {
  const values = lines.map((line) => reduce(line.values, panel.reduce ?? "last"));
  const natural = { percent: 100, percentunit: 1 }[panel.unit as string];
  const { min = 0, max = natural ?? Math.max(...values.map((v) => (Number.isFinite(v) ? v! : 0))) } = panel;
  return lines.map((line, i) => {
    const value = values[i];
    // A series that has ended, or is no longer a number, must not pass its last value off as the present one.
    const ended = value !== undefined && (panel.reduce ?? "last") === "last" && line.values.at(-1) === null;
    return {
      line,
      value,
      text: value === undefined ? "–" : (ended ? "was " : "") + line.format(value),
      share: Math.min(1, Math.max(0, ((value ?? min) - min) / (max - min) || 0)),
      tone: ended
        ? ("quiet" as const)
        : panel.thresholds?.findLast((t) => value !== undefined && value >= (t.from ?? -Infinity))?.tone,
    };
  });
}

export const Numbers = (props: Props) => (
  <div class="figures">
    {readings(props).map(({ line, text, tone }) => (
      <div>
        <b class={tone && `${tone} toned`} style={{ "--letters": text.length }}>
          {text}
        </b>
        {props.lines.length > 1 && <LineName line={line} />}
      </div>
    ))}
  </div>
);

const arc = "M14 66A42 42 0 1 1 86 66";

export const Gauges = (props: Props) => (
  <div class="figures">
    {readings(props).map(({ line, text, share, tone = "good" }) => (
      <div class={tone}>
        <svg viewBox="0 -3 100 75" role="img" aria-label={text}>
          <path d={arc} />
          <path d={arc} class="reached" pathLength={1} stroke-dasharray={`${share} 2`} />
          <text x="50" y="51" font-size={Math.min(18, 105 / text.length)}>
            {text}
          </text>
        </svg>
        {props.lines.length > 1 && <LineName line={line} />}
      </div>
    ))}
  </div>
);

export const Bars = (props: Props) => (
  <div class="bars">
    {readings(props).map(({ line, text, share, tone }) => (
      <>
        <LineName line={line} />
        <Bar share={share} tone={tone} />
        <span class="number">{text}</span>
      </>
    ))}
  </div>
);

/** Series with the same labels share a row, in which each query has a column. */
export function Table(props: Props) {
  const [order, setOrder] = useState(-1);
  const all = readings(props);
  const labels = [...new Set(all.flatMap((r) => pairs(r.line.labels).map(([name]) => name)))];
  const queries = [...new Set(all.map((r) => r.line.query))];
  const heading = (query: number) => {
    const names = new Set(props.lines.filter((l) => l.query === query).map((l) => l.name));
    return (names.size === 1 && [...names][0]) || (queries.length > 1 ? `Value ${query + 1}` : "Value");
  };
  // One query may select several metrics, whose series then differ only in their names.
  const named = queries.some(
    (q) => new Set(props.lines.filter((l) => l.query === q).map((l) => l.labels.__name__)).size > 1,
  );
  if (named) labels.unshift("__name__");
  const rows = new Map<string, typeof all>();
  for (const reading of all) {
    const key = JSON.stringify(labels.map((name) => reading.line.labels[name]));
    rows.set(key, [...(rows.get(key) ?? []), reading]);
  }
  const headings = new Map(Object.entries(props.panel.headings ?? {}));
  const shown = labels.filter((name) => headings.get(name) !== "");
  const cell = (row: typeof all, query: number) => row.find((r) => r.line.query === query);
  const rank = (row: typeof all) => cell(row, order)?.value ?? -Number.MAX_VALUE;
  return (
    <div class="sheet">
      <table>
        <thead>
          <tr>
            {shown.map((name) => (
              <th>{headings.get(name) ?? name}</th>
            ))}
            {queries.map((query) => (
              <th class="number" aria-sort={order === query ? "descending" : undefined}>
                <button onClick={() => setOrder(order === query ? -1 : query)}>{heading(query)}</button>
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {[...rows.values()]
            .sort((a, b) => rank(b) - rank(a))
            .map((row) => (
              <tr>
                {shown.map((name) => (
                  <td>{row[0].line.labels[name]}</td>
                ))}
                {queries
                  .map((query) => cell(row, query))
                  .map((reading) => (
                    <td class={`number mono ${reading?.tone ? `${reading.tone} toned` : ""}`}>
                      {reading?.text ?? "–"}
                    </td>
                  ))}
              </tr>
            ))}
        </tbody>
      </table>
    </div>
  );
}
