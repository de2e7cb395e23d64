import { Link, here, numberParam, page } from "../address";
import { request, type Cause, type Watermark } from "../api";
import { count, plural, sentence, span } from "../format";
import { useAction, useGet } from "../live";
import { Await, Panel } from "../parts";

type Held = Watermark & { id: string };

const pageSize = 20;

/** Every tenant whose alerts are waiting, the most delayed first. */
export function HeldTenants() {
  const offset = Math.floor(numberParam("held"));
  const live = useGet<{ total: number; tenants: Held[] }>(`/admin/held?limit=${pageSize}&offset=${offset}`, 5);
  return (
    <Await live={live}>
      {({ total, tenants }) => (
        <Panel
          title={total === 0 ? "No tenant is held" : `${plural(total, "tenant")} held`}
          note={
            (total > pageSize || offset > 0) && (
              <span class="links">
                {offset > 0 && <Link to={here({ held: Math.max(0, offset - pageSize) || "" })}>Previous</Link>}
                {tenants.length > 0 && `${count(offset + 1)} to ${count(offset + tenants.length)}`}
                {offset + pageSize < total && <Link to={here({ held: offset + pageSize })}>Next</Link>}
              </span>
            )
          }
        >
          {tenants.map(({ id, watermark, held_by: [cause, ...others] }) => (
            <div class="held" key={id}>
              <Link to={page("/alerts", { tenant: id })}>{id}</Link>
              <span class="warn toned">{watermark ? `${span(live.at - watermark)} behind` : "unknown"}</span>
              <span>
                {cause && <Reason cause={cause} />}
                {others.length > 0 && (
                  <details>
                    <summary class="muted">And {plural(others.length, "more cause")}</summary>
                    {others.map((cause) => (
                      <Reason cause={cause} />
                    ))}
                  </details>
                )}
              </span>
              {cause?.reason !== "partition_unavailable" && <Release id={id} />}
            </div>
          ))}
        </Panel>
      )}
    </Await>
  );
}

const Reason = ({ cause: { partition, summary, detail, advice } }: { cause: Cause }) => (
  <p>
    <Link to={here({ partition })} title={`See partition ${partition}`}>
      {sentence(summary)}.
    </Link>{" "}
    {sentence(detail)}. {advice?.replaceAll("`", "")}
  </p>
);

/** The button that ends a tenant's waits. Its error goes with the tenant's row. */
function Release({ id }: { id: string }) {
  const { run, failure } = useAction();
  const release = () =>
    confirm(`Release ${id}? Its rules will stop waiting for the missing data, and may page for it.`) &&
    run(() => request(`/admin/tenants/${encodeURIComponent(id)}/release`, { method: "POST" }));
  return (
    <span>
      <button onClick={release}>Release</button>
      {failure && <span class="bad toned"> {sentence(failure.message)}</span>}
    </span>
  );
}
