import { useRef } from "preact/hooks";
import { Failure, condition, request, unlessMissing } from "../api";
import { convert } from "./import";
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

const isStale = (response: Response) => response.headers.has("X-Tidemark-Stale");

export async function load(id: string, signal?: AbortSignal, tenant?: string): Promise<Versioned> {
  const response = await request(path(id), signal && { signal }, tenant);
  const saved = await response.json();
  // The API takes the common format if it is no export, and earlier releases took exports too.
  const dashboard = saved.panels || saved.schemaVersion ? convert(saved).dashboard : saved;
  return { id, etag: response.headers.get("ETag") ?? "", dashboard, stale: isStale(response) };
}

export async function list(signal: AbortSignal) {
  const response = await request("/api/v1/dashboards", { signal });
  const { data }: { data: { id: string; title: string; saved_at: number }[] } = await response.json();
  return { data, stale: isStale(response) };
}

/** A save or a deletion that was refused, because the dashboard is no longer the version that it was meant for. */
export class Conflict extends Failure {
  constructor(
    readonly refused: "save" | "deletion",
    /** What is stored instead, or nothing if the dashboard has been deleted. */
    readonly theirs?: Versioned,
  ) {
    super(412, `someone else has ${theirs ? "changed" : "deleted"} this dashboard since you opened it`);
  }
}

const loadIfAny = (tenant: string, id: string) => load(id, undefined, tenant).catch(unlessMissing);

/** Fails with a Conflict unless the stored version is that of the etag. */
async function save(tenant: string, { id, etag, dashboard }: Versioned): Promise<Versioned> {
  const put = { method: "PUT", headers: condition(etag), body: JSON.stringify(dashboard) };
  const response = await request(path(id), put, tenant).catch(async (failure: Failure) => {
    throw failure.status === 412 ? new Conflict("save", await loadIfAny(tenant, id)) : failure;
  });
  return { id, etag: response.headers.get("ETag") ?? "", dashboard };
}

/**
 * Gives a function that saves a dashboard, as a new one if it has no id. A try whose answer was lost may have been
 * saved, so the next try replaces that, and neither makes a second dashboard nor takes it for another's change.
 */
export function useSave() {
  const tries = useRef({ newID: "", sent: new Set<string>() }).current;
  return async (tenant: string, { id, etag, dashboard }: Versioned) => {
    id ||= tries.newID ||= idFor(dashboard);
    const stored = tries.sent.size > 0 && (await loadIfAny(tenant, id));
    if (stored && tries.sent.has(JSON.stringify(stored.dashboard))) etag = stored.etag;
    tries.sent.add(JSON.stringify(dashboard));
    return save(tenant, { id, etag, dashboard });
  };
}

export const unsaved = (dashboard: Dashboard): Versioned => ({ id: "", etag: "", dashboard });

/** Fails with a Conflict if another version is stored than that of the etag. */
export async function remove(tenant: string, { id, etag }: Versioned) {
  await request(path(id), { method: "DELETE", headers: condition(etag) }, tenant).catch(async (failure: Failure) => {
    if (failure.status !== 412) throw failure;
    const theirs = await loadIfAny(tenant, id);
    if (theirs) throw new Conflict("deletion", theirs);
  });
}

/** Gives a new dashboard an id that reads well in an address, and is unlikely to be taken. */
function idFor(dashboard: Dashboard) {
  const words = dashboard.title.toLowerCase().match(/[a-z\d]+/g) ?? [];
  return [words.join("-").slice(0, 40), Math.random().toString(36).slice(2, 7)].filter(Boolean).join("-");
}
