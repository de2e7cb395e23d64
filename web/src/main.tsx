// Tidemark's web UI. Text from the server is only ever rendered as text:
// the content security policy makes the browser refuse any string as markup.

import "@fontsource/ibm-plex-sans/latin-400.css";
import "@fontsource/ibm-plex-sans/latin-600.css";
import "@fontsource/ibm-plex-mono/latin-400.css";
import "./style.css";

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Link, go, here, page, tenantID } from "./address";
import { Alerts } from "./alerting/alerts";
import { History } from "./alerting/history";
import { Receivers } from "./alerting/receivers";
import { RuleEditor } from "./alerting/rule";
import { Silences } from "./alerting/silences";
import { alertingPages } from "./alerting/tabs";
import { token, type Failure, type Tenant, type Watermark } from "./api";
import { Dashboards } from "./dashboards/dashboards";
import { Explore } from "./explore/explore";
import { fromPrometheus } from "./explore/prometheus";
import { sentence, zone } from "./format";
import { TenantPicker, ThemeSwitch, WatermarkStatus } from "./header";
import { hasUnsavedChanges } from "./leaving";
import { useGet, type Live } from "./live";
import mark from "./mark.svg";
import { BudgetsPage } from "./pages/budgets";
import { Cluster } from "./pages/cluster";
import { CostPage } from "./pages/cost";
import { ManagePage } from "./pages/manage";
import { QueriesPage } from "./pages/queries";
import { tenantPages } from "./pages/tabs";
import { TenantPage } from "./pages/tenant";
import { ClusterTabs, TenantsPage, clusterPages } from "./pages/tenants";
import { Empty } from "./parts";
import { Scopes } from "./rights";
import { ProviderSignIn, finishSignIn } from "./signin";
import { HostsPage } from "./start/hosts";
import { StartPage } from "./start/start";

const pages: Record<string, string> = {
  "/": "Explore",
  "/dashboards": "Dashboards",
  "/alerts": "Alerts",
  "/hosts": "Hosts",
  "/cluster": "Cluster",
  "/tenant": "Tenant",
  "/start": "Get started",
};

/** The item of the navigation that this page belongs to. */
function section() {
  if (location.pathname in clusterPages) return "/cluster";
  if (location.pathname in tenantPages) return "/tenant";
  return location.pathname in alertingPages || location.pathname === "/rule" ? "/alerts" : location.pathname;
}

function App() {
  const [, setAddress] = useState("");
  const show = () => {
    // A page with unsaved changes may put its own address back.
    dispatchEvent(new Event("beforeshow"));
    setAddress(location.href);
  };
  useEffect(() => addEventListener("popstate", show), []);
  document.title = [pages[section()], tenantID(), "Tidemark"].filter(Boolean).join(" · ");
  // Nothing of one tenant's is left on the page when another is picked.
  return <Frame key={tenantID()} />;
}

function Frame() {
  const watermark = useGet<Watermark>("/api/v1/watermark", 2);
  const tenant = useGet<Tenant>("/api/v1/status/tenant", 5);
  // Another's token may imply another tenant, so a link must name the one that this token implies.
  const implied = token.get() && !tenantID() && tenant.value?.id;
  useEffect(() => void (implied && go(here({ tenant: implied }), "replaceState")), [implied]);
  const denial = [401, 403].includes(watermark.failure?.status ?? 0) ? watermark.failure : undefined;
  // A token with the scope usage may read no tenant.
  const mayOnlyRank = denial?.status === 403 && location.pathname === "/tenants";
  const caller = useGet<{ scopes: string[] }>("/api/v1/status/caller", 60);
  const scopes = caller.value?.scopes;
  const isNew = tenant.failure?.status === 404 || tenant.value?.usage.rules === 0;
  const mayBeAdmin = scopes?.includes("admin") ?? !!caller.failure;
  const isOffered = (to: string) => to === section() || ({ "/start": isNew, "/cluster": mayBeAdmin }[to] ?? true);
  return (
    <Scopes.Provider value={mayOnlyRank ? [] : scopes}>
      <header class="top">
        <Link class="brand" to={page("/")}>
          <img src={mark} alt="" width="22" height="22" /> Tidemark
        </Link>
        {!denial && (
          <>
            <nav>
              {Object.entries(pages)
                .filter(([to]) => isOffered(to))
                .map(([to, name]) => (
                  <Link to={page(to)} current={to === section()}>
                    {name}
                  </Link>
                ))}
            </nav>
            <WatermarkStatus live={watermark} noTenant={tenant.failure?.status === 404} />
            <span class="zone muted small">Times in {zone()}</span>
            <TenantPicker current={tenantID() || tenant.value?.id || "default"} />
          </>
        )}
        {token.get() && <button onClick={() => token.set("")}>Sign out</button>}
        <ThemeSwitch />
      </header>
      <main class="stack">
        {denial && !mayOnlyRank && <SignIn denial={denial} />}
        {(!denial || mayOnlyRank || hasUnsavedChanges()) && <Page watermark={watermark} tenant={tenant} />}
      </main>
    </Scopes.Provider>
  );
}

function Page({ watermark, tenant }: { watermark: Live<Watermark>; tenant: Live<Tenant> }) {
  switch (location.pathname) {
    case "/dashboards":
      return <Dashboards lateness={watermark.value?.lateness_seconds ?? Infinity} />;
    case "/alerts":
      return <Alerts watermark={watermark} tenant={tenant.value} />;
    case "/rule":
      return <RuleEditor />;
    case "/silences":
      return <Silences />;
    case "/receivers":
      return <Receivers />;
    case "/cluster":
      return (
        <>
          <ClusterTabs />
          <Cluster tenant={tenant.value} />
        </>
      );
    case "/tenants":
      return <TenantsPage />;
    case "/tenant":
      return <TenantPage live={tenant} watermark={watermark.value} />;
    case "/manage":
      return <ManagePage />;
    case "/history":
      return <History />;
    case "/queries":
      return <QueriesPage />;
    case "/budgets":
      return <BudgetsPage />;
    case "/start":
      return <StartPage />;
    case "/hosts":
      return <HostsPage />;
    case "/cost":
      return <CostPage />;
    default:
      return <Explore />;
  }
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
      <ProviderSignIn />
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

if (location.pathname === "/graph") history.replaceState(null, "", fromPrometheus());
// Alertmanager's templates link to a new silence like this.
const [, silence] = location.hash.split("#/silences/new?");
if (silence)
  history.replaceState(null, "", page("/silences", { matchers: new URLSearchParams(silence).getAll("filter") }));
const start = () => render(<App />, document.body);
if (location.pathname === "/signed-in") finishSignIn().then(start);
else start();
