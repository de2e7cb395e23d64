"""Old points: blocks, the bucket, backups and transfers."""
import os, shutil, signal, subprocess, threading, time
from cluster import now, until
from load import DAY, Load, Tenant, encode, key, key_of
from steps import ask, die, fill, ms, sure, together
from stories import Run, story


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
    p = short.command(b, "restore", "--no-gap", run.dir + "/one")
    print(" ", p.returncode, p.stdout, p.stderr)
    run.claim("D13 D15", kept(b, "bystander") or p.returncode != 0, "a tenant's backup brings back its old points, or the restore says that it left some out")
    long.command(a, "restore", "--no-gap", run.dir + "/all")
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


def backfill(c, tenant, days, hosts=2, **labels):
    """Sends counters with a point every 30 s, from so many days ago until yesterday. Gives the first and the last time."""
    end = ms() // DAY * DAY - DAY
    for h in range(hosts):
        points = [[key("old_total", host=f"h{h}", **labels), t + 7 * h, i % (5000 + h) * 1.25 + i % 3 / 7] for i, t in enumerate(range(end - days * DAY, end, 30000))]
        sure(lambda: tenant.write(c.nodes[0], points, backfill=True))
    return end - days * DAY, end


def objects(folder):
    return {os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names}


@story
def downsampled(run):
    """Nine days of points are merged and downsampled. They are read in every way, after faults and a resharding."""
    c = run.cluster()
    c.form(3)
    shop = Tenant(c, "shop", partitions=2)
    start, end = backfill(c, shop, 9)
    ranged = lambda n, expr, step, shift=0, **more: ask(shop, n, "query_range", query=expr, start=start / 1000 + shift, end=end / 1000, step=step, **more)
    estimate = lambda n, resolution="estimate": ranged(n, "rate(old_total[5m])", 1700, 13, resolution=resolution)
    assert until(lambda: estimate(c.nodes[0])["tidemark"].get("resolution") == "1h" or time.sleep(5), 300), "nothing was downsampled"
    for kind in ("kill-all", "reshard", "wipe"):
        if kind == "reshard":
            c.must("PUT", "/admin/tenants/shop", {"partitions": 8})
            time.sleep(20)
        else:
            run.strike(c, kind)
        for n in c.nodes:
            guess, raw = estimate(n), estimate(n, resolution="raw")
            run.claim("Q9", guess["data"] == raw["data"] or guess["tidemark"].get("resolution") == "1h", "an estimate says that it is one")
            run.claim("Q9", estimate(n, resolution="auto")["data"] == raw["data"], "nothing is estimated unasked")
            run.claim("Q9", raw["tidemark"].get("resolution") != "1h", "resolution=raw reads raw points")
            for expr in ("old_total", "increase(old_total[1h])", "sum(rate(old_total[5m]))", "max_over_time(old_total[1d])"):
                run.claim("Q9", ranged(n, expr, 3600)["data"] == ranged(n, expr, 3600, resolution="raw")["data"], f"{expr} on the hour has the same bits from either")
                steps = ranged(n, expr, 1700, 13, resolution="raw")["data"]["result"]
                for t, _ in run.rng.sample(steps[0]["values"], 5):
                    instant = ask(shop, run.rng.choice(c.nodes), "query", query=expr, time=t, resolution="raw")["data"]["result"]
                    same = {str(r["metric"]): r["value"][1] for r in instant} == {str(r["metric"]): v for r in steps for x, v in r["values"] if x == t}
                    run.claim("Q5", same, f"a step of {expr} has the bits of an instant query")
        shop.read(c.nodes[0], "points", {}, start, end)


@story
def downsampled_apart(run):
    """History is sent partly before two reshardings and partly after, so that a series' hourly points lie in several partitions."""
    c = run.cluster()
    c.form(3)
    moved, whole = Tenant(c, "moved", partitions=1), Tenant(c, "whole", partitions=1)
    end = ms() // DAY * DAY - DAY
    start, cut = end - 9 * DAY, run.rng.randrange(3 * 2880, 6 * 2880)
    # Each host's points are dealt in another way: at two moments, by stretches that are no whole hours, one by one, or with repeats.
    turns = [lambda i: {(i > cut) + (i > cut + 3000)}, lambda i: {i // 173 % 3}, lambda i: {i % 3}, lambda i: {0, 1, 2} if i % 1000 < 300 else {i // 1000 % 3}]
    for turn, size in enumerate((4, 16, None)):
        for h, dealt in enumerate(turns):
            points = [[key("old_total", host=f"h{h}"), t + 7 * h, i % (5000 + h) * 1.25 + i % 3 / 7] for i, t in enumerate(range(start, end, 30000)) if turn in dealt(i)]
            for tenant in (moved, whole):
                sure(lambda: tenant.write(run.rng.choice(c.nodes), points, backfill=True))
        if size:
            c.must("PUT", "/admin/tenants/moved", {"partitions": size})
        run.strike(c, run.rng.choice(["kill", "pause", "isolate"]))
        time.sleep(30)
    ranged = lambda t, n, expr, step, shift=0, **more: ask(t, n, "query_range", query=expr, start=start / 1000 + shift, end=end / 1000, step=step, **more)
    hourly = lambda t: ranged(t, c.nodes[0], "rate(old_total[5m])", 1700, 13, resolution="estimate")["tidemark"].get("resolution") == "1h"
    assert until(lambda: hourly(whole) and hourly(moved) or time.sleep(5), 300), "nothing was downsampled"
    for kind in ("kill-all", "wipe", "pause"):
        time.sleep(20)
        run.strike(c, kind)
        n = run.rng.choice(c.nodes)
        for expr in ("old_total", "increase(old_total[1h])", "rate(old_total[5m])", "max_over_time(old_total[1d])", "count_over_time(old_total[1h])", "resets(old_total[1d])"):
            truth = ranged(whole, n, expr, 3600, resolution="raw")["data"]
            run.claim("O7 Q4", ranged(moved, n, expr, 3600, resolution="raw")["data"] == truth, f"{expr} from raw points is as without a resharding")
            run.claim("O7 Q9", ranged(moved, n, expr, 3600)["data"] == truth, f"{expr} on the hour is as from raw points without a resharding")
        totals = lambda **more: [sum(float(v) for _, v in r["values"]) for r in ranged(moved, n, "increase(old_total[1700s])", 1700, 13, **more)["data"]["result"]]
        guesses, truths = totals(resolution="estimate"), totals(resolution="raw")
        near = len(guesses) == len(truths) == len(turns) and all(abs(g / t - 1) < 0.01 for g, t in zip(guesses, truths))
        run.claim("O7 Q9", near, "an estimate loses no increase and counts none twice" + f": {guesses}, not {truths}" * (not near))
    moved.read(c.nodes[0], "points", {}, start, end)


@story
def fast_sender(run: Run) -> None:
    """No faults. A sender is an hour ahead, at first alone, and then in a queue that has current points too."""
    c = run.cluster()
    c.form(3)
    shop, node = Tenant(c, "shop"), c.nodes[0]
    future = [[key("fast_x", host="h0"), ms() + 3600_000, 1.0]]
    run.claim("S1", shop.write(node, [], bad=future).status == 503, "a lone point from the future is to be sent again")
    sure(lambda: shop.write(node, [[key("right_x", host="h1"), ms(), 1.0]]))
    run.claim("S1", shop.write(node, [], bad=future).status == 400, "a point from the future stops no shared queue")


@story
def expiry(run):
    """A point passes its retention every second, while nodes fail."""
    c = run.cluster("--block-duration", "20s")
    c.form(3)
    load, shop, first = Load(c, run.seed), Tenant(c, "shop", retention_days=1), ms() // 1000 * 1000 - DAY + 20000
    sent = range(first, first + 900_000, 1000)
    sure(lambda: shop.write(c.nodes[0], [[key("old_x", host="h0"), t, 1.0] for t in sent], backfill=True))

    def read(rng):
        a = shop.add("answer", shop.call(load.any(rng), "GET", "/api/v1/query?query=old_x[2d]&partial_response=false"))
        if a.ok:
            shown = [round(t * 1000) for r in a.json()["data"]["result"] for t, _ in r["values"]]
            run.claim("D8", {t for t in sent if t > a.t1 * 1000 - DAY + 1000} <= set(shown), "a point is returned until it has passed its retention")
            overdue = a.t0 - (min(shown, default=sent[-1]) + DAY) / 1000
            run.record.add("overdue", seconds=overdue, node=a.node.name)
            run.claim("D8", overdue < 1, "a point is not returned once it has passed its retention")
    load.every("reader", 0.3, read)
    for kind in ("kill", "pause", "wipe", "isolate", "kill-all"):
        run.strike(c, kind)
        time.sleep(10)
    load.stop()


@story
def deltas(run):
    """Two senders give different OTLP deltas for the same series and millisecond, and retry them, while nodes fail."""
    c = run.cluster("--block-duration", "20s")
    c.form(3)
    load, shop, taken = Load(c, run.seed), Tenant(c, "shop"), []

    def send(rng, series, t, value):
        for _ in range(200):
            path, body, _ = encode("otlp", [[series, t, value]])
            a = shop.add("delta", shop.call(load.any(rng), "POST", path, body, timeout=12), series=series, time=t, value=value)
            if a.ok or a.status == 400:
                return taken.append((series, t, value, a.ok))
            time.sleep(0.5)

    def race(rng, host):
        series, t = key("spent_total", __temporality__="delta", host=host), ms() - rng.choice([0, 0, 60_000])
        together(*[lambda v=v: send(rng, series, t, v) for v in (1.0, 2.0)])()
    for i in range(4):
        load.every(f"h{i}", 0.3, lambda rng, i=i: race(rng, f"h{i}"))
    for kind in ("kill", "pause", "isolate", "wipe", "kill-majority", "cut-link", "kill-all"):
        run.strike(c, kind)
        time.sleep(5)
    load.stop()
    stored = {(key_of(r["metric"]), round(t * 1000)): float(v) for r in ask(shop, c.nodes[0], "query", query="spent_total[1h]")["data"]["result"] for t, v in r["values"]}
    for series, t, value, acknowledged in taken:
        right = acknowledged and stored.get((series, t)) == 3.0
        run.claim("S9 B12", right, "both deltas are acknowledged, and each counts once" + f": {series} {t} {value} {acknowledged}" * (not right))


@story
def transfer(run):
    """An export and an import are each killed and run again, while nodes fail."""
    c = run.cluster()
    node = c.form(3)[0]
    source, target = Tenant(c, "source"), Tenant(c, "target")
    start, end = backfill(c, source, 4)
    folder, progress = run.dir + "/export", ["--progress-file", run.dir + "/progress"]
    for verb, tenant in (("export", source), ("import", target)):
        args = [verb, folder, "--tenant", tenant.name, *progress]
        for seconds in (0.2, 0.5):
            try:
                c.command(node, *args, timeout=seconds)
            except subprocess.TimeoutExpired:
                run.record.add("interruption", args=args)
        wait = together(lambda: run.claim("D19", until(lambda: c.command(node, *args).returncode == 0, 120), f"an {verb} carries on after an interruption"))
        run.strike(c, "kill-majority")
        wait()
    everything = lambda t: ask(t, node, "query", query="old_total[10d]", time=end / 1000)["data"]
    source.read(node, "points", {}, start, end)
    run.claim("D19", everything(source) == everything(target), "an export and an import copy every point")
    Tenant(c, "brief", retention_days=3)
    run.claim("D19", c.command(node, "import", folder, "--tenant", "brief", *progress).returncode == 3, "an import that leaves points out exits with 3")


@story
def purge(run):
    """A series and a tenant are deleted, and nodes fail. Their labels must leave every disk and the bucket in 20 minutes."""
    os.mkdir(run.dir + "/bucket")
    c = run.cluster("--bucket", f"file://{run.dir}/bucket")
    c.form(3)
    load, shop, gone, secret = Load(c, run.seed), Tenant(c, "shop"), Tenant(c, "gone"), f"{run.rng.getrandbits(128):032x}"
    load.sender(shop, "h0", "remote", lambda s: [[key("up_x", host="h0"), s * 1000, 1.0]])

    def holds(path):
        try:
            with open(path, "rb") as f:
                return secret.encode() in f.read()
        except FileNotFoundError:
            return False
    holding = lambda *folders: [p for folder in folders for p in objects(folder) if holds(p)]
    for t, labels in ((shop, {"mark": "kept"}), (shop, {"mark": secret}), (gone, {"owner": secret})):
        backfill(c, t, 1, **labels)
    assert until(lambda: holding(run.dir + "/bucket") or time.sleep(3), 200), "the label never reached the bucket"
    sure(lambda: shop.write(c.nodes[0], [[key("new_x", mark=secret), ms(), 1.0]]))
    assert all(until(lambda: holding(n.data), 10) for n in c.nodes), "the label cannot be seen on a disk"
    sure(lambda: shop.delete(c.nodes[0], {"mark": secret}))
    die(gone, c.nodes[0])
    t0, left = now(), lambda: holding(run.dir + "/bucket", *[n.data for n in c.nodes])
    for kind in ("kill", "pause", "isolate"):
        run.strike(c, kind)
    until(lambda: not left() or time.sleep(10), t0 + 1200 - now())
    print(f"  stopped looking after {now() - t0:.0f} s")
    run.claim("D7", not left(), f"deleted labels leave the disks and the bucket within 20 minutes {left()[:5] or ''}")
    load.stop()
    shop.read(c.nodes[0], "points", {}, ms() - 4 * DAY, ms())


@story
def shared_bucket(run):
    """A copy of a cluster is started on the original's bucket, and deletes all its series."""
    os.mkdir(run.dir + "/bucket")
    original, copy = [run.cluster("--bucket", f"file://{run.dir}/bucket", name=name) for name in ("original", "copy")]
    node, = original.form(1)
    shop, blocks = Tenant(original, "shop"), lambda: {p for p in objects(run.dir + "/bucket") if p.endswith(".block")}
    start, end = backfill(original, shop, 2)
    assert until(blocks, 200), "nothing was sealed"
    time.sleep(150)  # The original merges, and deletes what it has replaced.
    with run.fault(original, "restart", [node], majority=True):
        node.stop(signal.SIGTERM)
        before, twin = blocks(), copy.node()
        shutil.copytree(node.data, twin.data)
        copy.secrets("2" * 64)
        copy.nodes = [twin]
        twin.start()
        delete = lambda: twin.call("POST", "/api/v1/admin/tsdb/delete_series?match[]=old_total", tenant="shop").status
        run.claim("D12", until(lambda: delete() == 409, 60), "a copy refuses a deletion")
        time.sleep(200)
        run.claim("D12", before <= blocks(), "a copy deletes none of the original's blocks")
        copy.close()
        node.start()
    original.accept_loss()  # The bucket may have the copy's catalog.
    run.claim("D12", shop.read(node, "points", {}, start, end).get("complete"), "the original still reads its blocks")
