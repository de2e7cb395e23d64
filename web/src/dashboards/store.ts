import { useRef } from "preact/hooks";
import { request, unlessMissing } from "../api";
import type { Dashboard } from "./model";

/** A dashboard, and the version that it was loaded from. That is empty for one that has never been saved. */
export interface Versioned {
  id: string;
  etag: string;
  dashboard: Dashboard;
  /** Whether it may lack the latest changes, because it was read during an outage. */
  stale?: boolean;
}

const path = (id: string) => `/api/v1/dashboards/${encodeURIComponent(id)}`;

const condition = (etag: string): HeadersInit => (etag ? { "If-Match": etag } : { "If-None-Match": "*" });

const isStale = (response: Response) => response.headers.has("X-Tidemark-Stale");

export async function load(id: string, signal?: AbortSignal, tenant?: string): Promise<Versioned> {
  const response = await request(path(id), signal && { signal }, tenant);
  return { id, etag: response.headers.get("ETag") ?? "", dashboard: await response.json(), stale: isStale(response) };
}

export async function list(signal: AbortSignal) {
  const response = await request("/api/v1/dashboards", { signal });
  const { data }: { data: { id: string; title: string; saved_at: number }[] } = await response.json();
  return { data, stale: isStale(response) };
}

/** Fails with 412 if someone else has saved it meanwhile, unless it is told to overwrite that. */
async function save(tenant: string, { id, etag, dashboard }: Versioned, overwrite: boolean): Promise<Versioned> {
  const headers = overwrite ? {} : condition(etag);
  const response = await request(path(id), { method: "PUT", headers, body: JSON.stringify(dashboard) }, tenant);
  return { id, etag: response.headers.get("ETag") ?? "", dashboard };
}

/**
 * Gives a function that saves a dashboard, as a new one if it has no id. A try whose answer was lost may have been
 * saved, so the next try replaces that, and neither makes a second dashboard nor takes it for another's change.
 */
export function useSave() {
  const tries = useRef({ newID: "", sent: new Set<string>() }).current;
  return async (tenant: string, { id, etag, dashboard }: Versioned, overwrite = false) => {
    id ||= tries.newID ||= idFor(dashboard);
    const stored = tries.sent.size > 0 && (await load(id, undefined, tenant).catch(unlessMissing));
    if (stored && tries.sent.has(JSON.stringify(stored.dashboard))) etag = stored.etag;
    tries.sent.add(JSON.stringify(dashboard));
    return save(tenant, { id, etag, dashboard }, overwrite);
  };
}

export const unsaved = (dashboard: Dashboard): Versioned => ({ id: "", etag: "", dashboard });

export const remove = ({ id, etag }: Versioned) => request(path(id), { method: "DELETE", headers: condition(etag) });

/** Gives a new dashboard an id that reads well in an address, and is unlikely to be taken. */
function idFor(dashboard: Dashboard) {
  const words = dashboard.title.toLowerCase().match(/[a-z\d]+/g) ?? [];
  return [words.join("-").slice(0, 40), Math.random().toString(36).slice(2, 7)].filter(Boolean).join("-");
}
