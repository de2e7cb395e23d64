import { createContext } from "preact";
import { useContext } from "preact/hooks";

/** The caller's scopes, or undefined while they are not known. */
export const Scopes = createContext<string[] | undefined>(undefined);

/** Tells whether the caller has a scope. The node decides all the same, so while that is unknown the answer is yes. */
export function useMay() {
  const scopes = useContext(Scopes);
  return (scope: string) => scopes?.includes(scope) ?? true;
}
