import { go, here } from "../address";
import { count, sentence } from "../format";
import { Check, Input, Menu, Select } from "../forms";
import { Incomplete, Notice } from "../parts";
import { all, maxOptions, uses, type Resolved } from "./variables";

const nameOf = (value: string) => (value === all ? "All" : value);

/** Changing a variable also resets those whose options follow from it. */
function pick(scope: Resolved[], name: string, values: string[]) {
  const changes = { [name]: values };
  for (const { variable } of scope)
    if (Object.keys(changes).some((changed) => uses(variable.query ?? "", changed))) changes[variable.name] ??= [];
  go(here(Object.fromEntries(Object.entries(changes).map(([name, values]) => [`var-${name}`, values]))));
}

export const Pickers = ({ scope }: { scope: Resolved[] }) =>
  scope
    .filter((r) => !r.variable.hidden)
    .map((r) => <Picker key={r.variable.name} resolved={r} set={(values) => pick(scope, r.variable.name, values)} />);

function Picker({
  resolved: { variable, options, picked },
  set,
}: {
  resolved: Resolved;
  set: (values: string[]) => void;
}) {
  const label = variable.label || variable.name;
  const offered = [...new Set([...(variable.all === undefined ? [] : [all]), ...options, ...picked])];
  if (!variable.query && !variable.options)
    return <Input label={label} value={picked[0]} set={(text) => set([text])} />;
  if (!variable.multi) {
    const names =
      offered.length > 0 ? new Map(offered.map((value) => [value, nameOf(value)])) : new Map([["", "None"]]);
    return <Select label={label} value={picked[0]} set={(value) => set([value])} options={names} />;
  }
  const toggle = (value: string, on: boolean) =>
    set(on && value === all ? [all] : [...picked.filter((v) => v !== value && v !== all), ...(on ? [value] : [])]);
  return (
    <div class="field">
      <span class="muted small">{label}</span>
      <Menu title={picked.length > 2 ? `${picked.length} picked` : picked.map(nameOf).join(", ") || "None"}>
        {offered.map((value) => (
          <Check label={nameOf(value)} on={picked.includes(value)} set={(on) => toggle(value, on)} />
        ))}
      </Menu>
    </div>
  );
}

/** A list of options that is short makes "All" short too, and with it every panel. */
export function ShortOptions({ scope }: { scope: Resolved[] }) {
  const incomplete = scope.find((r) => r.answer?.tidemark.complete === false)?.answer;
  const cut = scope.find((r) => r.cut);
  return (
    <>
      {scope.map(
        ({ variable, mistake }) =>
          mistake && (
            <Notice tone="bad" title={`The variable ${variable.name} has a mistake`}>
              {sentence(mistake)}
            </Notice>
          ),
      )}
      {incomplete && <Incomplete answer={incomplete} />}
      {cut && (
        <Notice tone="warn" title={`Only the first ${count(maxOptions)} values of ${cut.variable.name}`}>
          There are more. Narrow its query.
        </Notice>
      )}
    </>
  );
}
