// What more than one page is made of.

import type { ComponentChildren } from "preact";
import { Link, page } from "./address";
import type { Answer, Labels } from "./api";
import { clock, pairs, sentence } from "./format";
import type { Live } from "./live";

export type Tone = "good" | "warn" | "bad" | "quiet";

export interface Titled {
  title: ComponentChildren;
  children?: ComponentChildren;
}

export const Status = ({ tone, children }: { tone: Tone; children: ComponentChildren }) => (
  <span class={`status ${tone}`}>{children}</span>
);

export const Notice = ({ tone, title, children }: Titled & { tone: Tone }) => (
  <div class={`notice ${tone}`} role={tone === "bad" ? "alert" : "status"}>
    <strong>{title}</strong> <span>{children}</span>
  </div>
);

export const Empty = ({ title, children }: Titled) => (
  <div class="empty">
    <h2>{title}</h2>
    {children}
  </div>
);

export const Panel = ({ title, note, children }: Titled & { note?: ComponentChildren }) => (
  <section class="panel">
    <header>
      <h2>{title}</h2>
      <span class="muted">{note}</span>
    </header>
    {children}
  </section>
);

const headlines: Record<number, string> = {
  400: "Not understood",
  401: "Not allowed",
  403: "Not allowed",
  404: "Not found",
  422: "Not carried out",
};

/** Shows a live value, or that it is on its way, or why it is missing or old. */
export function Await<T>({ live, children }: { live: Live<T>; children: (value: T) => ComponentChildren }) {
  const { value, failure } = live;
  if (!value && !failure) return <div class="loading" role="progressbar" aria-label="Loading" />;
  return (
    <>
      {failure && (
        <Notice
          tone="bad"
          title={value ? `Not updated since ${clock(live.at)}` : (headlines[failure.status] ?? "No answer")}
        >
          {sentence(failure.message)}
        </Notice>
      )}
      {value && <div class={failure ? "stack stale" : "stack"}>{children(value)}</div>}
    </>
  );
}

/** Says that an answer is incomplete, if it is. */
export function Incomplete({ answer }: { answer: Answer<unknown> }) {
  if (answer.tidemark.complete) return null;
  const why = answer.warnings?.find((w) => w.startsWith("incomplete: "))?.replace("incomplete: ", "");
  return (
    <div class="incomplete" role="alert">
      <strong>Incomplete answer</strong>
      <span>{sentence(why ?? "some data is missing")}.</span>
      {location.pathname !== "/alerts" && <Link to={page("/alerts")}>See why</Link>}
    </div>
  );
}

export const Warnings = ({ warnings = [] }: { warnings?: string[] }) => (
  <>
    {warnings.map((warning) => (
      <Notice tone="warn" title={`${sentence(warning)}.`} />
    ))}
  </>
);

export function SeriesName({ labels }: { labels: Labels }) {
  return (
    <span class="series">
      {labels.__name__ && <b>{labels.__name__}</b>}
      {pairs(labels).map(([name, value]) => (
        <span>
          <i>{name}=</i>
          {value}
        </span>
      ))}
      {Object.keys(labels).length === 0 && <i>{"{}"}</i>}
    </span>
  );
}

export const Bar = ({ share, tone = "good" }: { share: number; tone?: Tone }) => (
  <div class={`bar ${tone}`}>
    <div style={{ width: `${Math.min(1, share) * 100}%` }} />
  </div>
);
