// Signing in through an OpenID Connect provider. The tab keeps the flow's secrets while it is away.

import { request, token, type Failure } from "./api";
import { sentence } from "./format";
import { useGet } from "./live";

interface Flow {
  url: string;
  state: string;
  verifier: string;
}

const origin = `origin=${encodeURIComponent(location.origin)}`;
let refusal = "";

/** Shows nothing unless the node has a provider. */
export function ProviderSignIn() {
  const { value: flow, failure } = useGet<Flow>(`/auth/begin?${origin}`, 0);
  const leave = () => {
    sessionStorage.setItem("signin", JSON.stringify({ ...flow, back: location.href }));
    location.assign(flow!.url);
  };
  const problem = refusal || (failure?.status === 503 && failure.message);
  return (
    <>
      {flow && (
        <button class="primary provider" onClick={leave}>
          Sign in at {new URL(flow.url).hostname}
        </button>
      )}
      {problem && (
        <p class="bad toned" role="alert">
          {sentence(problem)}.
        </p>
      )}
    </>
  );
}

/** Takes up what the provider has sent the browser back with, and returns to the page at which the sign-in began. */
export async function finishSignIn() {
  const flow: (Flow & { back: string }) | null = JSON.parse(sessionStorage.getItem("signin") ?? "null");
  const said = new URLSearchParams(location.search);
  sessionStorage.removeItem("signin");
  history.replaceState(null, "", flow?.back ?? "/");
  if (!flow || flow.state !== said.get("state")) refusal = "that sign-in was not begun in this tab";
  else if (!said.get("code")) refusal = `the provider refused: ${said.get("error_description") ?? said.get("error")}`;
  else {
    const headers = { "X-Tidemark-Code": said.get("code")!, "X-Tidemark-Verifier": flow.verifier };
    await request(`/auth/finish?${origin}`, { headers }).then(
      async (response) => token.set((await response.json()).token),
      (failure: Failure) => (refusal = failure.message),
    );
  }
}
