// The labels or annotations of a rule that is being edited.

import { Failure, type Labels } from "../api";
import { Input } from "../forms";

/** Names and values as they are shown. Unlike Labels, they can hold a name twice, or none, until that is mended. */
export type PairRows = [name: string, value: string][];

/**
 * Gives what is saved for some rows, and throws if that would lose anything that they show. A name without a value is
 * left out, unless it was stored so before: then it takes a label off the alert.
 */
export function pairsToSave(what: string, rows: PairRows, before: Labels = {}) {
  const kept = rows.filter(([name, value]) => value || before[name] === "");
  kept.forEach(([name, value], i) => {
    if (!name) throw new Failure(400, `the ${what} with the value “${value}” needs a name`);
    if (kept.findIndex(([other]) => other === name) < i)
      throw new Failure(400, `two ${what}s are named ${name}; rename one, or clear its name to remove it`);
  });
  return kept.length > 0 ? Object.fromEntries(kept) : undefined;
}

/** There is always a blank row for one more. Clearing a name leaves its row blank, so that no row moves under the cursor. */
export function Pairs({ what, rows, set }: { what: string; rows: PairRows; set: (rows: PairRows) => void }) {
  const shown: PairRows = rows.at(-1)?.join("") === "" ? rows : [...rows, ["", ""]];
  return (
    <div class="pair-list">
      <h3>{what}s</h3>
      {shown.map(([name, value], i) => (
        <>
          <Input
            label={`${what} name`}
            placeholder="Name"
            value={name}
            set={(name) => set(rows.toSpliced(i, 1, [name, name && value]))}
          />
          <textarea
            rows={1}
            aria-label={`${what} value`}
            placeholder="Value"
            value={value}
            onInput={(e) => set(rows.toSpliced(i, 1, [name, e.currentTarget.value]))}
          />
        </>
      ))}
    </div>
  );
}
