import { useLayoutEffect, useRef } from "preact/hooks";
import { param } from "./address";

/** Asks before the tab is closed, or another page or tenant is shown, while there are changes to lose. */
export function useLeavingGuard(changed: boolean) {
  const left = useRef(false);
  useLayoutEffect(() => {
    if (!changed) return;
    const ended = new AbortController();
    // The address has changed already, so it is put back if the answer is no.
    const subject = () => JSON.stringify([location.pathname, ...["tenant", "id", "new"].map(param)]);
    const edited = subject();
    let address = location.href;
    const ask = () => {
      if (subject() === edited) address = location.href;
      else if (!left.current && !confirm("Discard your changes?")) history.pushState(null, "", address);
    };
    addEventListener("beforeshow", ask, { signal: ended.signal });
    addEventListener("beforeunload", (e) => e.preventDefault(), { signal: ended.signal });
    return () => ended.abort();
  }, [changed]);
  return () => (left.current = true);
}

/** Whether some guard has changes to lose. */
export const hasUnsavedChanges = () => !dispatchEvent(new Event("beforeunload", { cancelable: true }));
