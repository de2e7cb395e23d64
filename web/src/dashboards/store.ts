import { request } from "../api";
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

export async function load(id: string, signal?: AbortSignal): Promise<Versioned> {
  const response = await request(path(id), { signal });
  return { id, etag: response.headers.get("ETag") ?? "", dashboard: await response.json(), stale: isStale(response) };
}

export async function list(signal: AbortSignal) {
  const response = await request("/api/v1/dashboards", { signal });
  const { data }: { data: { id: string; title: string; saved_at: number }[] } = await response.json();
  return { data, stale: isStale(response) };
}

/** Fails with 412 if someone else has saved it meanwhile, unless it is told to overwrite that. */
export async function save({ id, etag, dashboard }: Versioned, overwrite = false): Promise<Versioned> {
  const headers = overwrite ? {} : condition(etag);
  const response = await request(path(id), { method: "PUT", headers, body: JSON.stringify(dashboard) });
  return { id, etag: response.headers.get("ETag") ?? "", dashboard };
}

export const remove = ({ id, etag }: Versioned) => request(path(id), { method: "DELETE", headers: condition(etag) });

/** Gives a new dashboard an id that reads well in an address, and is unlikely to be taken. */
export function unsaved(dashboard: Dashboard): Versioned {
  const words = dashboard.title.toLowerCase().match(/[a-z\d]+/g) ?? [];
  const id = [words.join("-").slice(0, 40), Math.random().toString(36).slice(2, 7)].filter(Boolean).join("-");
  return { id, etag: "", dashboard };
}
