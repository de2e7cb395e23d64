// What the rules' states do not show: Tidemark's own alerts, series that are being lost, and pages that do not arrive.

import { Link, page } from "../address";
import type { Labels } from "../api";
import { plural } from "../format";
import { useGet } from "../live";
import { useStandings } from "../pages/budgets";
import { Notice, Panel, Status } from "../parts";
import { Annotations } from "./annotations";
import { isFailing, useReceivers } from "./new-receiver";

const ownAlerts = `/alertmanager/api/v2/alerts?${new URLSearchParams({ filter: 'alertname=~"Tidemark[A-Z].*"' })}`;

/** Only a tenant's own pager can be asked for them. ruleNames has the alerts that the page shows already. */
export function OwnAlerts({ ruleNames }: { ruleNames: string[] }) {
  const { value = [] } = useGet<{ labels: Labels; annotations: Labels }[]>(ownAlerts, 5);
  const alerts = value.filter(({ labels }) => !ruleNames.includes(labels.alertname));
  if (alerts.length === 0) return null;
  return (
    <Panel title="From Tidemark" note={plural(alerts.length, "notice")}>
      {alerts.map(({ labels, annotations }) => (
        <div class="rule own-alert">
          <Status tone="bad">firing</Status>
          <div>
            <b>{labels.alertname}</b>
            <Annotations annotations={annotations} />
          </div>
        </div>
      ))}
    </Panel>
  );
}

export function FullBudgets() {
  const full = useStandings("", 0, 15).value?.data.filter((s) => s.full > 0 && !s.dry_run) ?? [];
  return (
    <>
      {full.map(({ label, full }) => (
        <Notice
          key={label}
          tone="bad"
          title={`New series of ${plural(full, "value")} of ${label} are rejected, and lost.`}
        >
          <Link to={page("/budgets")}>See the budgets</Link>
        </Notice>
      ))}
    </>
  );
}

export function FailingReceivers() {
  const names = (useReceivers(0).value ?? []).filter(isFailing).map((r) => r.name);
  if (names.length === 0) return null;
  return (
    <Notice tone="bad" title={`Pages do not reach ${names.join(", ")}.`}>
      <Link to={page("/receivers")}>See why</Link>
    </Notice>
  );
}
