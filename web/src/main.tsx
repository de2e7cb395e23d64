// Tidemark's web UI. Text from the server is only ever rendered as text:
// the content security policy makes the browser refuse any string as markup.

import "@fontsource/ibm-plex-sans/latin-400.css";
import "@fontsource/ibm-plex-sans/latin-600.css";
import "@fontsource/ibm-plex-mono/latin-400.css";
import "./style.css";

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Link, here, page, tenantID } from "./address";
import { token, type Failure, type Tenant, type Watermark } from "./api";
import { Explore } from "./explore/explore";
import { sentence } from "./format";
import { TenantPicker, ThemeSwitch, WatermarkStatus } from "./header";
import { useGet } from "./live";
import mark from "./mark.svg";
import { Alerts } from "./pages/alerts";
import { Cluster } from "./pages/cluster";
import { TenantPage } from "./pages/tenant";
import { Empty } from "./parts";

const pages: Record<string, string> = {
  "/": "Explore",
  "/alerts": "Alerts",
  "/cluster": "Cluster",
  "/tenant": "Tenant",
};

function App() {
  const [, setAddress] = useState("");
  useEffect(() => addEventListener("popstate", () => setAddress(location.href)), []);
  document.title = [pages[location.pathname], tenantID(), "Tidemark"].filter(Boolean).join(" · ");
  // Nothing of one tenant's is left on the page when another is picked.
  return <Frame key={tenantID()} />;
}

function Frame() {
  const path = location.pathname;
  const watermark = useGet<Watermark>("/api/v1/watermark", 2);
  const tenant = useGet<Tenant>("/api/v1/status/tenant", 5);
  const denial = [401, 403].includes(watermark.failure?.status ?? 0) ? watermark.failure : undefined;
  return (
    <>
      <header class="top">
        <Link class="brand" to={page("/")}>
          <img src={mark} alt="" width="22" height="22" /> Tidemark
        </Link>
        {!denial && (
          <>
            <nav>
              {Object.entries(pages).map(([to, name]) => (
                <Link to={page(to)} current={to === path}>
                  {name}
                </Link>
              ))}
            </nav>
            <WatermarkStatus live={watermark} />
            <TenantPicker current={tenantID() || tenant.value?.id || "default"} />
          </>
        )}
        {token.get() && <button onClick={() => token.set("")}>Sign out</button>}
        <ThemeSwitch />
      </header>
      <main class="stack">
        {denial ? (
          <SignIn denial={denial} />
        ) : path === "/alerts" ? (
          <Alerts watermark={watermark} />
        ) : path === "/cluster" ? (
          <Cluster tenant={tenant.value} />
        ) : path === "/tenant" ? (
          <TenantPage live={tenant} watermark={watermark.value} />
        ) : (
          <Explore />
        )}
      </main>
    </>
  );
}

function SignIn({ denial }: { denial: Failure }) {
  const [typed, setTyped] = useState("");
  const submit = (e: Event) => {
    e.preventDefault();
    token.set(typed.trim());
  };
  return (
    <Empty title="This cluster asks for a token">
      <p>
        A tenant's token with the read scope shows that tenant. An administrator's shows all of them, and the cluster.
      </p>
      <form class="row" onSubmit={submit}>
        <input
          type="password"
          aria-label="Token"
          placeholder="Token"
          size={36}
          pattern="[ -~]+"
          required
          autofocus
          onInput={(e) => setTyped(e.currentTarget.value)}
        />
        <button class="primary">Sign in</button>
      </form>
      {token.get() && (
        <p class="bad toned" role="alert">
          {sentence(denial.message)}.
        </p>
      )}
      {denial.status === 403 && tenantID() && <Link to={here({ tenant: "" })}>Open the token's own tenant</Link>}
    </Empty>
  );
}

render(<App />, document.body);
