import { Link, page } from "../address";

export const tenantPages = {
  "/tenant": "Usage",
  "/budgets": "Budgets",
  "/cost": "Unused metrics",
  "/queries": "Queries",
  "/manage": "Settings and tokens",
};

/** Leads to the other pages about the tenant. */
export const TenantTabs = () => (
  <div class="row tabs">
    {Object.entries(tenantPages).map(([to, name]) => (
      <Link to={page(to)} current={to === location.pathname}>
        {name}
      </Link>
    ))}
  </div>
);
