import { useState } from "preact/hooks";
import { Link, go, here, param } from "../address";
import { call, type Tenant } from "../api";
import { bytes, clock, count, plural, span } from "../format";
import { useLive } from "../live";
import { Await, Empty, Notice, Panel, Status, type Tone } from "../parts";
import { HeldTenants } from "./held";
import "./cluster.css";

interface Node {
  id: string;
  url: string;
  state: string;
  zone: string;
  roles: string[];
  release: string;
  replicas: number;
  leaders: number;
  arriving: number;
  leaving: number;
  disk_bytes: number;
  disk_free_bytes: number;
}

interface Partition {
  id: number;
  leader: string;
  replicas: string[];
  watermark: number;
  moving_to?: string[];
  moving_from?: string[];
  bytes: number;
}

/** A partition's lag is how far its watermark is behind, beyond the default lateness. */
type Measured = Partition & { lag: number; level: number; led: boolean };

const levels = [
  { below: 5, name: "on time" },
  { below: 15, name: "5s" },
  { below: 60, name: "15s" },
  { below: Infinity, name: "over 1m" },
  { below: NaN, name: "no leader" },
];

/** Only a node itself says which release it runs. One that answers may still be unready, for want of the others. */
const answers = (n: Node) => n.release !== "";

function measure(p: Partition, onTime: number, nodes: Node[]): Measured {
  const led = nodes.some((n) => n.id === p.leader && answers(n));
  const lag = p.watermark ? onTime - p.watermark : Infinity;
  return { ...p, lag, led, level: led && p.watermark ? levels.findIndex((l) => lag < l.below) : levels.length - 1 };
}

function lagText(p: Measured) {
  if (!p.watermark) return "no answer";
  if (!p.led) return "no leader";
  return p.level ? `${span(p.lag)} late` : "on time";
}

function headline(partitions: Measured[]) {
  const [leaderless, late] = [partitions.filter((p) => !p.led), partitions.filter((p) => p.level > 0)];
  const said = (some: Measured[], ofOne: string, ofSeveral: string) =>
    some.length === 1
      ? `Partition ${some[0].id} ${ofOne}`
      : `${count(some.length)} of ${count(partitions.length)} partitions ${ofSeveral}`;
  if (leaderless.length > 0) return said(leaderless, "has no leader", "have no leader");
  return late.length > 0 ? said(late, "is behind", "are behind") : "Every partition is on time";
}

const hostOf = (n: Node) => n.url.replace(/^\w+:\/\//, "");
const toneOf = (n: Node): Tone =>
  n.state === "up" ? "good" : n.state === "down" || n.state === "dead" ? "bad" : "warn";

export function Cluster({ tenant }: { tenant?: Tenant }) {
  const live = useLive("cluster", 2, (signal) =>
    Promise.all([
      call<Node[]>("/admin/nodes", signal),
      call<Partition[]>("/admin/partitions", signal),
      call<Tenant>("/admin/tenants/_default?allow_stale=true", signal),
    ]),
  );
  if (live.failure?.status === 403) {
    return (
      <Empty title="The cluster is for administrators">
        <p>This token belongs to a tenant. To see nodes and partitions, sign out and use an administrator's.</p>
      </Empty>
    );
  }
  return (
    <Await live={live}>
      {([nodes, partitions, defaults]) => (
        <ClusterMap
          nodes={nodes}
          tenant={tenant}
          partitions={partitions.map((p) => measure(p, live.at - live.took - defaults.lateness_seconds, nodes))}
        />
      )}
    </Await>
  );
}

function ClusterMap({ nodes, partitions, tenant }: { nodes: Node[]; partitions: Measured[]; tenant?: Tenant }) {
  const [pointed, setPointed] = useState<number>();
  const [leader, setLeader] = useState("");
  const late = partitions.filter((p) => p.level > 0).sort((a, b) => b.lag - a.lag || a.id - b.id);
  const shown = partitions[pointed ?? parseInt(param("partition"))] ?? late[0];
  const answering = nodes.filter(answers).length;
  const classes = (p: Measured) =>
    [
      `lag${p.level}`,
      p === shown && "shown",
      tenant?.partition_ids.includes(p.id) && "own",
      leader && p.leader !== leader && "stale",
    ]
      .filter(Boolean)
      .join(" ");
  return (
    <>
      <h1>
        {headline(partitions)}
        <small>
          {answering} of {plural(nodes.length, "node")} answering
        </small>
      </h1>
      {partitions.some((p) => !p.led) ? (
        <Notice tone="bad" title="A partition without a leader takes no writes.">
          Queries that need it are incomplete, and its alerts wait, until most of its replicas work again.
        </Notice>
      ) : (
        nodes.some((n) => n.state === "down") && (
          <Notice tone="warn" title="Writes and queries still work.">
            Every partition has a leader among the nodes that answer.
          </Notice>
        )
      )}
      <Panel title={plural(partitions.length, "partition")} note="Coloured by how late each one's watermark is">
        <div class="cluster-map">
          <div>
            <div class="map" onPointerLeave={() => setPointed(undefined)}>
              {partitions.map((p) => (
                <div
                  class={classes(p)}
                  title={`Partition ${p.id}: ${lagText(p)}`}
                  onPointerEnter={() => setPointed(p.id)}
                  onClick={() => go(here({ partition: p.id }), "replaceState")}
                >
                  {p.level > 0 && late.length <= 64 && p.id}
                </div>
              ))}
            </div>
            <div class="row muted small">
              {levels.map((l, i) => (
                <>
                  <span class={`key lag${i}`} />
                  {l.name}
                </>
              ))}
              <span class="spacer" />
              {tenant && (
                <span class="row">
                  <span class="key lag0 own" />
                  used by {tenant.id}
                </span>
              )}
            </div>
          </div>
          <aside class="stack">
            {shown ? <Details partition={shown} nodes={nodes} /> : <Summary partitions={partitions} />}
            {late.length > 1 && (
              <div>
                <h3>Furthest behind</h3>
                {late.slice(0, 6).map((p) => (
                  <div class="row">
                    <Link to={here({ partition: p.id })}>Partition {p.id}</Link>
                    <span class="spacer" />
                    {lagText(p)}
                  </div>
                ))}
              </div>
            )}
          </aside>
        </div>
      </Panel>
      <HeldTenants />
      <Nodes nodes={nodes} point={setLeader} />
    </>
  );
}

function Summary({ partitions }: { partitions: Partition[] }) {
  return (
    <div class="details">
      <h2>All partitions</h2>
      <dl>
        <dt>Oldest watermark</dt>
        <dd>{clock(Math.min(...partitions.map((p) => p.watermark)))}</dd>
        <dt>Moving</dt>
        <dd>{partitions.filter((p) => p.moving_to).length}</dd>
        <dt>Largest</dt>
        <dd>{bytes(Math.max(...partitions.map((p) => p.bytes)))}</dd>
      </dl>
      <p class="muted small">Point at a partition to see its replicas, or at a node to see what it leads.</p>
    </div>
  );
}

function Details({ partition: p, nodes }: { partition: Measured; nodes: Node[] }) {
  const moves = (n: Node) => (p.moving_from?.includes(n.id) ? "leaving" : "arriving");
  const role = (n: Node) =>
    n.state !== "up" ? n.state : n.id === p.leader ? "leads" : p.replicas.includes(n.id) ? "follows" : moves(n);
  return (
    <div class="details">
      <h2>Partition {p.id}</h2>
      <Status tone={p.level === 0 ? "good" : p.level === 1 ? "warn" : "bad"}>{lagText(p)}</Status>
      <dl>
        <dt>Watermark</dt>
        <dd>{p.watermark ? clock(p.watermark) : "unknown"}</dd>
        <dt>In files</dt>
        <dd>{bytes(p.bytes)}</dd>
      </dl>
      <h3>Replicas</h3>
      <dl>
        {nodes
          .filter((n) => [p.replicas, p.moving_to, p.moving_from].some((ids) => ids?.includes(n.id)))
          .map((n) => (
            <>
              <dt class="mono">{hostOf(n)}</dt>
              <dd class={n.state === "up" ? "" : `${toneOf(n)} toned`}>{role(n)}</dd>
            </>
          ))}
      </dl>
    </div>
  );
}

function Nodes({ nodes, point }: { nodes: Node[]; point: (id: string) => void }) {
  return (
    <section class="panel">
      <table class="members">
        <thead>
          <tr>
            {["Node", "State", "ID", "Zone", "Roles", "Release"].map((name) => (
              <th>{name}</th>
            ))}
            {["Leads", "Replicas", "Stored", "Disk free"].map((name) => (
              <th class="number">{name}</th>
            ))}
          </tr>
        </thead>
        <tbody onPointerLeave={() => point("")}>
          {nodes
            .toSorted((a, b) => a.url.localeCompare(b.url, "en", { numeric: true }))
            .map((n) => (
              <tr onPointerEnter={() => point(n.id)}>
                <td class="mono">{hostOf(n)}</td>
                <td>
                  <Status tone={toneOf(n)}>{n.state}</Status>
                </td>
                <td class="mono muted">{n.id}</td>
                <td>{n.zone || "–"}</td>
                <td>{n.roles.join(", ")}</td>
                <td>{n.release || "–"}</td>
                <td class="number">{n.leaders}</td>
                <td class="number">
                  {n.replicas}
                  {n.arriving > 0 && ` +${n.arriving}`}
                  {n.leaving > 0 && ` −${n.leaving}`}
                </td>
                <td class="number">{n.release ? bytes(n.disk_bytes) : "–"}</td>
                <td class="number">{n.release ? bytes(n.disk_free_bytes) : "–"}</td>
              </tr>
            ))}
        </tbody>
      </table>
    </section>
  );
}
