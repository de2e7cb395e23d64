import { useMemo, useState } from "preact/hooks";
import { count } from "../format";
import { LineName, colourOf, reduce, type Line, type Statistic } from "./line";

interface Props {
  lines: Line[];
  columns: Statistic[];
  /** How many of each line's values lie before the watermark. */
  settled: number;
  /** The index of the only line that is drawn, or -1. */
  only: number;
  pick: (index: number) => void;
  point: (index?: number) => void;
}

const rowsAtOnce = 100;

/** Lists the lines. Its statistics end at the watermark, or a late sender would show up as the minimum. */
export function Legend({ lines, columns, settled, only, pick, point }: Props) {
  const [most, setMost] = useState(rowsAtOnce);
  const [order, setOrder] = useState(-1);
  const rows = useMemo(() => {
    const all = lines.map((line, index) => {
      const values = line.values.slice(0, settled);
      return { line, index, numbers: columns.map((statistic) => reduce(values, statistic)) };
    });
    const key = (row: (typeof all)[0]) => row.numbers[order] ?? -Number.MAX_VALUE;
    return all.sort((a, b) => key(b) - key(a));
  }, [lines, settled, order, columns.join()]);
  return (
    <div class={columns.length > 0 ? "legend" : "legend inline"} onPointerLeave={() => point()}>
      <table>
        {columns.length > 0 && (
          <thead>
            <tr>
              <th>Up to the watermark</th>
              {columns.map((name, i) => (
                <th class="number" aria-sort={order === i ? "descending" : undefined}>
                  <button title={`Sort by ${name}`} onClick={() => setOrder(order === i ? -1 : i)}>
                    {name}
                  </button>
                </th>
              ))}
            </tr>
          </thead>
        )}
        <tbody>
          {rows.slice(0, most).map(({ line, index, numbers }) => (
            <tr class={only < 0 || only === index ? "" : "stale"} onPointerEnter={() => point(index)}>
              <td>
                <button aria-pressed={only === index} title="Show only this series" onClick={() => pick(index)}>
                  <span class="swatch" style={{ backgroundColor: colourOf(line, index) }} />
                  <LineName line={line} />
                </button>
              </td>
              {numbers.map((n) => (
                <td class="number mono">{n === undefined ? "–" : line.format(n)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > most && (
        <button class="more" onClick={() => setMost(most * 4)}>
          List more of the {count(rows.length)} series
        </button>
      )}
    </div>
  );
}
