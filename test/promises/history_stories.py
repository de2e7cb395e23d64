"""Old points: blocks, the bucket, backups and transfers."""
import os, threading, time
from cluster import now, until
from load import DAY, Load, Tenant, key
from steps import fill, ms
from stories import story


@story
def restore_defaults(run):
    """No faults. Retentions come from `_default`, in the cluster that is backed up and in the one that is restored into."""
    def cluster(name, days):
        c = run.cluster(name=name)
        c.form(1)
        c.must("PUT", "/admin/tenants/_default", {"retention_days": days})
        return c, c.nodes[0]
    old = [[key("data_x", host="h0"), ms() - 30 * DAY, 1.0]]
    kept = lambda node, name: "data_x" in node.call("GET", "/api/v1/query?query=data_x[60d]", tenant=name).text
    (long, a), (short, b) = cluster("long", 400), cluster("short", 15)
    for name in ("both", "bystander"):
        Tenant(long, name).write(a, old, backfill=True)
    fill(Tenant(short, "both"), b, "short")
    long.command(a, "backup", run.dir + "/one", "--tenant", "bystander")
    short.command(b, "backup", run.dir + "/all")
    p = short.command(b, "restore", run.dir + "/one")
    print(" ", p.returncode, p.stdout, p.stderr)
    run.claim("D13 D15", kept(b, "bystander") or p.returncode != 0, "a tenant's backup brings back its old points, or the restore says that it left some out")
    long.command(a, "restore", run.dir + "/all")
    for name in ("both", "bystander"):
        run.claim("D16", kept(a, name), f"a restore leaves the old points of the tenant {name}")


@story
def backup_cut(run):
    """A backup is begun at a node that has missed changes."""
    c = run.cluster()
    a, _, n = c.form(3)
    load = Load(c, run.seed)
    load.tenants = [Tenant(c, "items")]
    for kind in ("isolate", "pause", "kill"):
        with run.fault(c, kind, [n], frozen=True):
            {"isolate": lambda: n.cut(c.nodes[:2]), "pause": n.pause, "kill": n.stop}[kind]()
            load.tenants.append(Tenant(c, "new-" + kind))
            for t in (load.tenants[0], load.tenants[-1]):
                fill(t, a, kind)
            t0 = now()
            threading.Timer(1, {"isolate": lambda: time.sleep(20) or n.cut([]), "pause": n.resume, "kill": lambda: 0}[kind]).start()
            if kind == "kill":
                n.start()
                until(lambda: n.call("GET", "/-/healthy").ok, 10)
            if c.command(n, "backup", f"{run.dir}/backups/{kind}").returncode == 0:
                run.backups.append(dict(name=kind, only=None, t0=t0, t1=now()))
    for b in run.backups:
        run.restore(load, b)


@story
def from_bucket(run):
    """After faults, every disk is lost, and the cluster is restored from its bucket."""
    os.mkdir(run.dir + "/bucket")
    c = run.cluster("--block-duration", "20s", "--bucket", f"file://{run.dir}/bucket")
    c.form(3)
    load = run.load(c, lives=False, alerts=False)
    run.storm(c, run.seconds / 2)
    load.stop()
    t0 = now()
    time.sleep(120)
    c.close()
    run.restore(load, dict(name="bucket", only=None, t0=t0, t1=now()), "--from-bucket", f"file://{run.dir}/bucket")
    run.claim("D17", True, "see D13 and D14")
