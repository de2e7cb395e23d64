// All that a page shows follows from its address, so any view can be shared.

import type { ComponentChildren } from "preact";

/** An empty value removes its parameter, and a list repeats it. */
export type Params = Record<string, string | number | string[]>;

export const param = (name: string) => new URLSearchParams(location.search).get(name) ?? "";

export const params = (name: string) => new URLSearchParams(location.search).getAll(name);

/** A parameter that is a number above 0, or else 0. */
export const numberParam = (name: string) => (isFinite(+param(name)) ? Math.max(0, +param(name)) : 0);

/** The tenant that the address names, or "". A valid ID is left as it is; any other is made safe for a header or a shell. */
export const tenantID = () => param("tenant").replace(/[^\w!.*'()-]/g, "?");

function address(path: string, changes: Params, from = "") {
  const search = new URLSearchParams(from);
  for (const [name, value] of Object.entries(changes)) {
    search.delete(name);
    if (value !== "") for (const one of [value].flat()) search.append(name, `${one}`);
  }
  return search.size ? `${path}?${search}` : path;
}

/** This page, with some parameters changed. */
export const here = (changes: Params) => address(location.pathname, changes, location.search);

/** Another page, for the same tenant. */
export const page = (path: string, more: Params = {}) => address(path, { tenant: param("tenant"), ...more });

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
  "aria-label"?: string;
  children?: ComponentChildren;
}) {
  const follow = (e: MouseEvent) => {
    if (e.metaKey || e.ctrlKey || e.shiftKey || e.altKey) return;
    e.preventDefault();
    go(to);
  };
  return <a href={to} aria-current={current || undefined} onClick={follow} {...rest} />;
}
