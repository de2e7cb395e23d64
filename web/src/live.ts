import { useEffect, useState } from "preact/hooks";
import { tenantID } from "./address";
import { Failure, call, isOutage, now } from "./api";

/** The last good value stays beside a later failure, so that a page can show it as stale. */
export interface Live<T> {
  value?: T;
  /** When the value came, and how long it took, in seconds. */
  at: number;
  took: number;
  failure?: Failure;
}

/**
 * Loads a value whenever key changes, and again every so many seconds unless that is 0.
 * It spares the cluster: one call at a time, fewer if they are slow, and none from a hidden tab.
 * Each call first waits for wanted, if that is given. Even if every is 0, it asks again after an outage, or while isShort holds.
 */
export function useLive<T>(
  key: string,
  every: number,
  load: (signal: AbortSignal) => Promise<T>,
  wanted?: () => Promise<void>,
  isShort?: (value: T) => boolean,
): Live<T> {
  const blank = { key, at: 0, took: 0 };
  const [state, setState] = useState<Live<T> & { key: string }>(blank);
  useEffect(() => {
    const ended = new AbortController();
    let timer = 0;
    let lastTook = 0;
    let wasPrompt = false;
    const markOld = () =>
      setState((old) =>
        old.key === key && old.value
          ? { ...old, failure: old.failure ?? new Failure(0, "the node has yet to answer") }
          : old,
      );
    const tick = async () => {
      await wanted?.();
      if (ended.signal.aborted) return;
      const began = performance.now();
      // A heavy query may take minutes, so an overdue call goes on while the value is shown as old.
      let isPrompt = true;
      const overdue = setTimeout(
        () => ((isPrompt = false), markOld()),
        Math.max(10_000, Math.min(30_000, 2 * lastTook)),
      );
      const outcome = await load(AbortSignal.any([ended.signal, AbortSignal.timeout(timeoutFor(every))])).then(
        (value) => ({ value, at: now(), took: (performance.now() - began) / 1000, failure: undefined }),
        (failure: Failure) => ({ failure }),
      );
      clearTimeout(overdue);
      const took = performance.now() - began;
      // The answer to a call that has stalled is about the time at which it began, so the old value keeps its mark.
      // If the next is as slow, the query is just heavy.
      const stalled = every > 0 && wasPrompt && !isPrompt && !outcome.failure;
      wasPrompt = isPrompt;
      lastTook = took;
      if (ended.signal.aborted) return;
      if (stalled) return void whenVisible();
      setState((old) => ({ ...(old.key === key ? old : blank), ...outcome }));
      const hopeless = [400, 401, 403, 422].includes(outcome.failure?.status ?? 0);
      const mayMend = "value" in outcome ? isShort?.(outcome.value) : isOutage(outcome.failure);
      const pause = every || (mayMend ? retryAfter : 0);
      if (pause && !hopeless) timer = setTimeout(whenVisible, Math.max(pause * 1000, took));
    };
    const whenVisible = (): unknown =>
      document.hidden
        ? document.addEventListener("visibilitychange", whenVisible, { once: true, signal: ended.signal })
        : tick();
    tick();
    return () => {
      ended.abort();
      clearTimeout(timer);
    };
  }, [key]);
  return state.key === key ? state : blank;
}

/** Seconds. */
const retryAfter = 15;

/** Milliseconds. A frozen node must not leave a page that refreshes often looking healthy. */
const timeoutFor = (every: number) => (every > 0 && every < 5 ? 10 : 300) * 1000;

export const useGet = <T>(path: string, every: number) => useLive(path, every, (signal) => call<T>(path, signal));

/**
 * Runs the changes that a user asks for, and keeps why the last one failed. A change is given the tenant that was
 * shown when it began. What follows it on the page is left out if another tenant has been picked since.
 */
export function useAction() {
  const [state, setState] = useState<{ busy: boolean; failure?: Failure }>({ busy: false });
  const run = <T>(change: (tenant: string) => Promise<T>, follow?: (outcome: T) => void) => {
    const tenant = tenantID();
    setState({ busy: true });
    change(tenant).then(
      (outcome) => {
        setState({ busy: false });
        if (tenantID() === tenant) follow?.(outcome);
      },
      (failure: Failure) => {
        setState({ busy: false, failure });
        if (tenantID() !== tenant) alert(`Your change to ${tenant || "the last tenant"} failed: ${failure.message}`);
      },
    );
  };
  return { ...state, run };
}
