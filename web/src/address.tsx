// All that a page shows follows from its address, so any view can be shared.

import type { ComponentChildren } from "preact";

/** An empty value removes its parameter. */
type Params = Record<string, string | number>;

export const param = (name: string) => new URLSearchParams(location.search).get(name) ?? "";

/** The tenant that the address names, or "". A valid ID is left as it is; any other is made safe for a header or a shell. */
export const tenantID = () => param("tenant").replace(/[^\w!.*'()-]/g, "?");

function address(path: string, params: Params) {
  const search = new URLSearchParams(
    Object.entries(params)
      .filter(([, v]) => v !== "")
      .map(([k, v]) => [k, `${v}`]),
  );
  return search.size ? `${path}?${search}` : path;
}

/** This page, with some parameters changed. */
export const here = (changes: Params) =>
  address(location.pathname, { ...Object.fromEntries(new URLSearchParams(location.search)), ...changes });

/** Another page, for the same tenant. */
export const page = (path: string, params: Params = {}) => address(path, { tenant: param("tenant"), ...params });

export function go(to: string, how: "pushState" | "replaceState" = "pushState") {
  history[how](null, "", to);
  dispatchEvent(new PopStateEvent("popstate"));
}

export function Link({
  to,
  current,
  ...rest
}: {
  to: string;
  current?: boolean;
  class?: string;
  title?: string;
  children?: ComponentChildren;
}) {
  const follow = (e: MouseEvent) => {
    if (e.metaKey || e.ctrlKey || e.shiftKey || e.altKey) return;
    e.preventDefault();
    go(to);
  };
  return <a href={to} aria-current={current || undefined} onClick={follow} {...rest} />;
}
