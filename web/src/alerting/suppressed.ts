import type { Labels, Tenant } from "../api";
import { useGet } from "../live";

interface Listed {
  labels: Labels;
  status: { silencedBy: string[]; inhibitedBy: string[] };
}

/** Says why the tenant's pager does not page for an alert, like "silenced". It is undefined for one that pages. */
export type Suppression = (labels: Labels) => string | undefined;

const reasonOf = ({ silencedBy, inhibitedBy }: Listed["status"]) =>
  silencedBy.length > 0 ? "silenced" : inhibitedBy.length > 0 ? "inhibited" : "muted";

export function useSuppression(tenant?: Tenant): Suppression {
  const { value, failure } = useGet<Listed[]>("/alertmanager/api/v2/alerts?active=false", 5);
  if (!tenant || !value || failure) return () => undefined;
  // An alert may gain these labels on its way to the pager.
  const added = { ...tenant.external_labels, tenant: tenant.id };
  const keyOf = (labels: Labels) => JSON.stringify(Object.entries({ ...added, ...labels }).sort());
  const reasons = new Map(value.map(({ labels, status }) => [keyOf(labels), reasonOf(status)]));
  return (labels) => reasons.get(keyOf(labels));
}
