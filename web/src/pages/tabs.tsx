import { Link, page } from "../address";
import { useMay } from "../rights";

export const tenantPages = {
  "/tenant": "Usage",
  "/budgets": "Budgets",
  "/cost": "Unused metrics",
  "/queries": "Queries",
  "/manage": "Settings and tokens",
};

/** Leads to the other pages about the tenant. */
export function TenantTabs() {
  const may = useMay();
  const offered = Object.entries(tenantPages).filter(([to]) => to !== "/manage" || may("manage"));
  return (
    <div class="row tabs">
      {offered.map(([to, name]) => (
        <Link to={page(to)} current={to === location.pathname}>
          {name}
        </Link>
      ))}
    </div>
  );
}
