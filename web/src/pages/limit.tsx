import { Link, page } from "../address";
import { call, type Watermark } from "../api";
import { sentence } from "../format";
import { useAction } from "../live";
import { Notice } from "../parts";

/** Shows a sender that is stuck on the series limit, and what the tenant rejects, with the buttons that change it. */
export function SeriesLimit({ watermark }: { watermark?: Watermark }) {
  if (!watermark) return null;
  const stuck = watermark.held_by.find((c) => c.remedy);
  return (
    <>
      {stuck && (
        <Notice tone="bad" title={`Sender ${stuck.sender} is stuck on the series limit.`}>
          There is no room for new series like <code>{stuck.series}</code>, and all its newer data waits behind them.
          Have <code>max_series</code> raised, <Link to={page("/manage")}>cap or drop series</Link>, or give those
          series up.
          <span class="row actions">
            {stuck.metrics?.length === 1 && (
              <Change verb="reject" metric={stuck.metrics[0]} label={`Reject new series of ${stuck.metrics[0]}`} />
            )}
            <Change verb="reject" metric="" label="Reject all new series beyond the limit" />
          </span>
        </Notice>
      )}
      {watermark.rejected_metrics.map((metric) => (
        <Notice key={metric} tone="warn" title={`New series of ${metric} are rejected, and lost.`}>
          <Change verb="allow" metric={metric} label="Allow them again" />
        </Notice>
      ))}
      {watermark.over_series_limit === "reject" && (
        <Notice tone="warn" title="New series beyond the limit are rejected, and lost.">
          <Change verb="allow" metric="" label="Have senders retry them instead" />
        </Notice>
      )}
    </>
  );
}

function Change({ verb, metric, label }: { verb: "reject" | "allow"; metric: string; label: string }) {
  const { run, failure } = useAction();
  const series = metric ? `new series of ${metric}` : "all new series beyond the limit";
  const agreed = () => verb === "allow" || confirm(`Reject ${series}? Their points will be lost for good.`);
  const change = () =>
    agreed() && run(() => call(`/api/v1/new_series/${verb}`, AbortSignal.timeout(30_000), { metric }));
  return (
    <>
      <button class={verb} onClick={change}>
        {label}
      </button>
      {failure && <span class="bad toned">{sentence(failure.message)}</span>}
    </>
  );
}
