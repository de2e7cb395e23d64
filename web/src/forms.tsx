// What the pages that change things are made of.

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { isOutage, type Failure } from "./api";
import { duration, sentence } from "./format";
import { Notice, type Titled } from "./parts";
import "./forms.css";

/** Says why a change failed, if it did. Only a refusal proves that it was not made. */
export const Refused = ({ failure }: { failure?: Failure }) =>
  failure && (
    <Notice tone="bad" title={isOutage(failure) ? "It may or may not have been done" : "Not done"}>
      {sentence(failure.message)}
    </Notice>
  );

const Field = ({
  label,
  wide,
  children,
}: {
  label: ComponentChildren;
  wide?: boolean;
  children: ComponentChildren;
}) => (
  <label class={wide ? "field wide" : "field"}>
    <span class="muted small">{label}</span>
    {children}
  </label>
);

type InputProps = { label: string; value?: string | number; set: (text: string) => void; wide?: boolean };

/** A line of text, which is handed over once the user leaves it or presses Enter. */
export function Input({
  label,
  value,
  set,
  wide,
  placeholder,
  list,
  mistake,
  secret,
  unread,
}: InputProps & { placeholder?: string; list?: string; mistake?: string; secret?: boolean; unread?: boolean }) {
  // The element keeps what is being typed, whatever is drawn meanwhile.
  const input = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => void (input.current!.value = `${value ?? ""}`), [value]);
  // A line of its own would move the button that the user is about to click.
  const marked = mistake && (
    <span class="mistake bad toned" role="alert">
      {label}: {mistake}
    </span>
  );
  return (
    <Field label={marked || label} wide={wide}>
      <input
        ref={input}
        name={label}
        spellcheck={false}
        onChange={(e) => set(e.currentTarget.value.trim())}
        type={(secret ? "password" : "text") as "text"}
        autocomplete={secret ? "new-password" : undefined}
        placeholder={placeholder}
        list={list!}
        aria-invalid={!!mistake}
        data-unread={(unread && mistake) || undefined}
      />
    </Field>
  );
}

/** Hands over a duration in Prometheus's form. Any other text is handed over as it is, and marked as a mistake. */
export function DurationInput({ set, ...rest }: InputProps & { placeholder?: string }) {
  const [mistake, setMistake] = useState("");
  const take = (text: string) => {
    setMistake(duration(text) === undefined ? "like 30s, 5m or 2h" : "");
    set(duration(text) ?? text);
  };
  return <Input {...rest} set={take} mistake={mistake} unread />;
}

/** Hands over a number, or undefined for an empty field. Any other text is marked as a mistake, and changes nothing. */
export function NumberInput({ set, ...rest }: Omit<InputProps, "set"> & { set: (value?: number) => void }) {
  const [mistake, setMistake] = useState("");
  const take = (text: string) => {
    setMistake(isFinite(+text) ? "" : "a number like 0.8 or 1000");
    if (isFinite(+text)) set(text === "" ? undefined : +text);
  };
  return <Input {...rest} set={take} mistake={mistake} unread />;
}

export const Select = ({
  label,
  value,
  set,
  options,
}: InputProps & { options: Record<string, string> | Map<string, string> }) => (
  <Field label={label}>
    <select name={label} value={value ?? ""} onChange={(e) => set(e.currentTarget.value)}>
      {(options instanceof Map ? [...options] : Object.entries(options)).map(([option, name]) => (
        <option value={option}>{name}</option>
      ))}
    </select>
  </Field>
);

export const Check = ({ label, on, set }: { label: string; on?: boolean; set: (on: boolean) => void }) => (
  <label class="check">
    <input type="checkbox" checked={!!on} onChange={(e) => set(e.currentTarget.checked)} /> {label}
  </label>
);

/** A button that opens a list beneath it. A click elsewhere closes it, and so does following one of its links. */
export function Menu({ title, children }: Titled) {
  const menu = useRef<HTMLDetailsElement>(null);
  useLayoutEffect(() => {
    const close = ({ target }: MouseEvent) => {
      if (!menu.current!.contains(target as Node) || (target as Element).closest("a")) menu.current!.open = false;
    };
    addEventListener("click", close, true);
    return () => removeEventListener("click", close, true);
  }, []);
  return (
    <details class="menu" ref={menu}>
      <summary>{title}</summary>
      <div>{children}</div>
    </details>
  );
}

export function Dialog({ title, close, closing = "Done", children }: Titled & { close: () => void; closing?: string }) {
  const dialog = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => dialog.current!.showModal(), []);
  // A field that is marked invalid holds an edit that closing would lose.
  const mayClose = () => {
    const unread = closing === "Done" ? dialog.current!.querySelector<HTMLElement>("[data-unread]") : null;
    unread?.focus();
    return !unread && [...dialog.current!.querySelectorAll("textarea")].every((area) => area.reportValidity());
  };
  // A browser lets a page refuse only every other request to close. The marks of the last edit are drawn before the timer runs.
  const escape = (e: KeyboardEvent) => {
    if (e.key !== "Escape" || e.defaultPrevented) return;
    e.preventDefault();
    (e.target as HTMLElement).blur(); // That hands over what is being typed.
    setTimeout(() => dialog.current && mayClose() && close());
  };
  return (
    <dialog ref={dialog} onClose={close} onKeyDown={escape} onCancel={(e) => mayClose() || e.preventDefault()}>
      <div class="stack">
        <div class="row">
          <h2>{title}</h2>
          <span class="spacer" />
          <button class="done" onClick={() => mayClose() && close()}>
            {closing}
          </button>
        </div>
        {children}
      </div>
    </dialog>
  );
}
