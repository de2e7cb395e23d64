import type { Labels } from "../api";

/** No other scheme is linked, since a sender may choose the text. */
const address = /(https?:\/\/[^\s<>"]+)/;

const openers: Record<string, string> = { ")": "(", "]": "[" };

/** Leaves out the punctuation that ends a sentence, and the brackets that the address has not opened. */
function withoutPunctuation(text: string): string {
  const last = text.at(-1)!;
  const isStray = last in openers ? text.split(last).length > text.split(openers[last]).length : /[.,;:!?']/.test(last);
  return isStray ? withoutPunctuation(text.slice(0, -1)) : text;
}

function linked(text: string) {
  const href = withoutPunctuation(text);
  return [<External href={href}>{href}</External>, text.slice(href.length)];
}

const External = ({ href, children }: { href: string; children: string }) => (
  <a class="external" href={href} title={href} target="_blank" rel="noreferrer">
    {children}
  </a>
);

const isRunbook = ([name, text]: [string, string]) =>
  /^(run|play)book(_?url)?$/i.test(name) && /^https?:\/\/\S.*$/.test(text.trim());

/** A rule's own annotations are still templates, so its link may not be known yet. */
export function Runbook({ annotations = {} }: { annotations?: Labels }) {
  const [, href] = Object.entries(annotations).find(isRunbook) ?? [];
  return href && !href.includes("{{") ? <External href={href.trim()}>Runbook</External> : null;
}

/** Shows the summary first and the runbook last, and makes links of addresses. */
export const Annotations = ({ annotations }: { annotations: Labels }) => (
  <>
    {Object.entries(annotations)
      .filter((pair) => !isRunbook(pair))
      .sort(([a], [b]) => +(b === "summary") - +(a === "summary"))
      .map(([name, text]) => (
        <p title={name}>{text.split(address).map((part, i) => (i % 2 ? linked(part) : part))}</p>
      ))}
    <Runbook annotations={annotations} />
  </>
);
