import { call, type Awaited } from "../api";
import { clock, sentence, span } from "../format";
import { useAction } from "../live";
import { Notice } from "../parts";

/** Names senders that are silent and may be dead, with what to do about them and the button that gives them up. */
export function AwaitedSenders({ wait, at }: { wait: Awaited; at: number }) {
  const { run, failure } = useAction();
  const source = wait.source ?? "";
  const whom = source || "all late data";
  const release = () =>
    confirm(`Stop waiting for ${whom}? The withheld alerts are judged without it, and page even if it is only late.`) &&
    run(() => call("/api/v1/watermark/release", AbortSignal.timeout(30_000), { source }));
  return (
    <Notice tone="bad" title={`${sentence(wait.summary)}.`}>
      For {span(at - wait.since)} now, the alerts that its data could change have waited.{" "}
      {wait.remedy.split("`").map((part, i) => (i % 2 ? <code>{part}</code> : part))}{" "}
      {wait.until ? `Tidemark gives up at ${clock(wait.until)}.` : "No timer ends this wait."}
      <span class="row actions">
        <button class="release" onClick={release}>
          Stop waiting for {whom}
        </button>
        {failure && <span class="bad toned">{sentence(failure.message)}</span>}
      </span>
    </Notice>
  );
}
