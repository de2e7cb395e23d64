import { useLayoutEffect, useState } from "preact/hooks";
import { Link, go, here, page } from "./address";
import { call, type Tenant, type Watermark } from "./api";
import { count, span } from "./format";
import { useLive, type Live } from "./live";
import { Status } from "./parts";

export function WatermarkStatus({
  live: { value, failure, at },
  noTenant,
}: {
  live: Live<Watermark>;
  noTenant: boolean;
}) {
  if (noTenant) {
    return (
      <Link class="tide" to={page("/tenant")}>
        <Status tone="warn">No such tenant</Status>
      </Link>
    );
  }
  const cause = value?.held_by[0];
  const behind = value?.watermark ? `${span(at - value.watermark)} behind` : "unknown";
  return (
    <Link
      class="tide"
      to={page("/alerts")}
      title={cause?.summary ?? "Before the watermark, no more data is known to be on its way."}
    >
      {failure ? (
        <Status tone="bad">{failure.status ? "Watermark unknown" : "No answer from this node"}</Status>
      ) : (
        value && (
          <Status tone={cause ? "warn" : "good"}>
            Watermark {cause && "held, "}
            {behind}
          </Status>
        )
      )}
    </Link>
  );
}

const tenantsListed = 50;

/** Takes any name. Only an administrator is also offered a list, of those that begin with what has been typed. */
export function TenantPicker({ current }: { current: string }) {
  const [wanted, setWanted] = useState(false);
  const [prefix, setPrefix] = useState("");
  const path = `/admin/tenants?allow_stale=true&limit=${tenantsListed + 1}&prefix=${encodeURIComponent(prefix)}`;
  const tenants = useLive(`${wanted} ${prefix}`, 0, async (signal) => (wanted ? call<Tenant[]>(path, signal) : []));
  return (
    <label class="picker" onPointerEnter={() => setWanted(true)}>
      <span class="muted">Tenant</span>
      <input
        list="tenants"
        placeholder={current}
        spellcheck={false}
        autocomplete="off"
        onFocus={() => setWanted(true)}
        onInput={(e) => setPrefix(e.currentTarget.value.trim())}
        onChange={({ currentTarget: input }) => {
          const tenant = input.value.trim();
          input.value = "";
          if (tenant) go(here({ tenant }));
        }}
      />
      <datalist id="tenants">
        {tenants.value?.slice(0, tenantsListed).map((t) => (
          <option value={t.id}>{count(t.usage.series)} series</option>
        ))}
      </datalist>
      {(tenants.value?.length ?? 0) > tenantsListed && (
        <span class="cut muted small">The first {tenantsListed}. Type to find others.</span>
      )}
    </label>
  );
}

/** The theme is the system's, unless the other one has been asked for. */
export function ThemeSwitch() {
  const [theme, setTheme] = useState(localStorage.getItem("theme") ?? "");
  useLayoutEffect(() => localStorage.setItem("theme", (document.documentElement.dataset.theme = theme)), [theme]);
  const flip = () => {
    const [system, other] = matchMedia("(prefers-color-scheme: dark)").matches ? ["dark", "light"] : ["light", "dark"];
    setTheme((theme || system) === system ? other : "");
  };
  return (
    <button class="theme" title="Light or dark" aria-label="Light or dark" onClick={flip}>
      <svg viewBox="0 0 16 16" width="16" height="16">
        <circle cx="8" cy="8" r="6.5" fill="none" stroke="currentColor" stroke-width="1.4" />
        <path d="M1.5 8a6.5 6.5 0 0 0 13 0z" fill="currentColor" />
      </svg>
    </button>
  );
}
