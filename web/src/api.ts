// The HTTP API, as far as the pages use it. Times are Unix seconds, and 0 means unknown.

import { tenantID } from "./address";

export type Labels = Record<string, string>;

export interface Answer<T> {
  data: T;
  warnings?: string[];
  infos?: string[];
  tidemark: { complete: boolean; watermark: number; missing_partitions: number[] };
}

export interface Watermark {
  watermark: number;
  lateness_seconds: number;
  held_by: Cause[];
  awaited?: Awaited[];
  over_series_limit: "retry" | "reject";
  rejected_metrics: string[];
}

export interface Cause {
  reason: string;
  partition: number;
  since: number;
  summary: string;
  detail: string;
  sender?: string;
  series?: string;
  metrics?: string[];
  remedy?: string;
  advice?: string;
}

export interface Awaited {
  reason: string;
  source?: string;
  since: number;
  until?: number;
  summary: string;
  remedy: string;
}

export interface Tenant {
  id: string;
  max_series: number;
  max_points_per_second: number;
  max_new_series_per_second: number;
  max_rules: number;
  lateness_seconds: number;
  retention_days: number;
  external_labels: Labels | null;
  overridden: string[];
  partition_ids: number[];
  usage: { series: number; points: number; bytes: number; rules: number };
}

/** A call that did not succeed. Its status is 0 if the node did not answer. */
export class Failure extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** The token lasts as long as the tab, and never appears in an address. */
export const token = {
  get: () => sessionStorage.getItem("token") ?? "",
  set(value: string) {
    sessionStorage.setItem("token", value);
    location.reload();
  },
};

let skew = 0;

/** The time by the node's clock, so that a wrong one in the browser does not look like lag. */
export const now = () => Date.now() / 1000 + skew;

function setClock(response: Response) {
  // The header is rounded down to a second.
  const ahead = (Date.parse(response.headers.get("Date") ?? "") + 500 - Date.now()) / 1000;
  if (Math.abs(ahead - skew) > 2) skew = ahead;
}

/** Like fetch, with the tenant and the token. */
export async function send(input: RequestInfo, init?: RequestInit, tenant = tenantID()) {
  const headers = new Headers(init?.headers);
  if (tenant) headers.set("X-Scope-OrgID", tenant);
  if (token.get()) headers.set("Authorization", `Bearer ${token.get()}`);
  const response = await fetch(input, { ...init, headers, cache: "no-store" }).catch(() => {
    throw new Failure(0, "This node does not answer. Any other node of the cluster serves the same pages.");
  });
  setClock(response);
  return response;
}

/**
 * Like send, but an answer that is not a success is thrown as a Failure. A request that follows a wait must name
 * its tenant, since another may have been picked meanwhile. See useAction.
 */
export async function request(path: string, init: RequestInit = {}, tenant = tenantID()) {
  const response = await send(path, { signal: AbortSignal.timeout(30_000), ...init }, tenant);
  if (response.ok) return response;
  // Alertmanager's API gives a bare string, and all the others an object.
  const said = await response.json().catch(() => ({}));
  const message = typeof said === "string" ? said : (said.error ?? said.message);
  throw new Failure(response.status, message ?? `${response.status} ${response.statusText}`);
}

/** The headers with which a change gets 412 unless the version of an ETag is stored, or nothing if that is empty. */
export const condition = (etag: string): HeadersInit => (etag ? { "If-Match": etag } : { "If-None-Match": "*" });

/** The condition that nothing has changed since a read, which is undefined if it found nothing. */
export function unchangedSince(read?: Response): HeadersInit {
  const etag = read ? read.headers.get("ETag") : "";
  return etag === null ? {} : condition(etag);
}

/** For a call's catch: what does not exist is undefined, and any other failure stays one. */
export function unlessMissing(failure: Failure): undefined {
  if (failure.status !== 404) throw failure;
}

/** GETs JSON, or POSTs the form if there is one. */
export async function call<T>(path: string, signal: AbortSignal, form?: Record<string, string | number>): Promise<T> {
  const body = form && new URLSearchParams(Object.entries(form).map(([k, v]) => [k, `${v}`]));
  return (await request(path, { method: form ? "POST" : "GET", body, signal })).json();
}

/** Whether a call failed without a refusal, so that a change may have been made, and another try may succeed. */
export const isOutage = (failure?: Failure) => !!failure && (failure.status === 0 || failure.status >= 500);
