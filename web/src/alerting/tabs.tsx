import type { ComponentChildren } from "preact";
import { Link, page } from "../address";

export const alertingPages = {
  "/alerts": "Rules",
  "/silences": "Silences",
  "/receivers": "Receivers",
  "/history": "History",
};

/** Leads to the other pages about alerts. Its children are this page's own buttons. */
export const Tabs = ({ children }: { children?: ComponentChildren }) => (
  <div class="row tabs">
    {Object.entries(alertingPages).map(([to, name]) => (
      <Link to={page(to)} current={to === location.pathname}>
        {name}
      </Link>
    ))}
    <span class="spacer" />
    {children}
  </div>
);
