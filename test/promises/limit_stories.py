"""Tenants and clients that reach their limits."""
import os, socket, subprocess, time
from urllib.parse import urlencode
from cluster import now, until
from load import DAY, Load, Tenant, key
from steps import ask, ms, recorded, sure, together
from stories import story


@story
def quotas(run):
    """max_stored_bytes, max_points_per_second and rejected metrics, with faults."""
    c = run.cluster("--block-duration", "20s")
    c.form(3)
    load, rng = Load(c, run.seed), run.rng
    full, fast, picky = Tenant(c, "full", max_stored_bytes=200_000), Tenant(c, "fast", max_points_per_second=20), Tenant(c, "picky-reject")
    load.tenants, load.watched = [full, fast, picky], []
    for i in range(3):
        load.every(f"fast{i}", 0.3, lambda r: fast.write(load.any(r), [[key("fast_x", host=f"h{h}"), ms(), 1.0] for h in range(20)]))
    old = [key("banned_x", host=f"h{i}") for i in range(8)]
    sure(lambda: picky.write(c.nodes[0], [[s, ms(), 1.0] for s in old]))
    sure(lambda: picky.put(c.nodes[0], "rejected/banned_x", "yes"))
    time.sleep(12)

    def mixed(r):
        t, new = ms(), [key("banned_x", host="h0", n=next(load.serial))]
        a = picky.write(load.any(r), [[s, t, 1.0] for s in [*r.sample(old, 3), key("other_x", n=next(load.serial)), *new]], new=new)
        run.claim("L2", not a.ok, "a new series of a rejected metric is refused")
    load.every("picky", 0.5, mixed)
    probe = lambda n: full.write(n, [[key("small_x", host="h0"), ms(), 1.0]])
    is_full = lambda n: probe(n).text.startswith("max_stored_bytes")
    t = ms()
    for h in range(8):
        sure(lambda: full.write(c.nodes[0], [[key("big_x", host=f"h{h}"), t - 600_000 + i * 100, rng.random()] for i in range(5000)], backfill=True))
    run.claim("L5", until(lambda: all(map(is_full, c.nodes)), 400), "a full tenant is refused")
    for kind in ("kill", "isolate", "wipe", "kill-all", "pause"):
        run.strike(c, kind)
        run.claim("L5", until(lambda: all(map(is_full, c.nodes)), 30), "it is still refused after " + kind)
    t0 = now()
    if c.command(c.nodes[0], "backup", run.dir + "/backups/full").returncode == 0:
        run.backups.append(dict(name="full", only=None, t0=t0, t1=now()))
    sure(lambda: full.delete(c.nodes[0], {"__name__": "big_x"}))
    t0 = now()
    freed = until(lambda: all(probe(n).ok for n in c.nodes), 420)
    print(f"  freed after {now() - t0:.0f} s")
    run.claim("L5", freed and now() - t0 < 60, f"a deletion frees it within a minute: {now() - t0:.0f} s")
    run.finish(c, load)


@story
def whole_requests(run):
    """Senders in three protocols offer a tenant several times its max_points_per_second, with faults. No request is retried."""
    c = run.cluster("--block-duration", "40s")
    c.form(3)
    load, fast, sent = run.load(c, lives=False, alerts=False), Tenant(c, "fast", max_points_per_second=100, partitions=16), {}

    def send(rng):
        name, protocol = f"r{next(load.serial)}", rng.choice(["remote", "lines", "otlp"])
        hosts, times = rng.choice([(2, 1), (20, 1), (20, 1), (20, 10), (20, 10), (20, 75)])  # The last is more than a whole burst.
        points = [[key("fast_x", host=f"h{h}", request=name), ms() - 1000 * i, 1.0] for h in range(hosts) for i in range(times)]
        sent[name] = fast.write(load.any(rng), points, protocol, backfill=rng.random() < 0.2, limited=True), len(points)
    for i in range(4):
        load.every(f"fast{i}", 1, send)
    run.faults = run.faults or "kill restart wipe kill-majority kill-all pause isolate cut-link".split()
    run.storm(c, run.seconds / 2)
    run.finish(c, load)
    refused = {name for name, (a, _) in sent.items() if "max_points_per_second:" in a.text}
    taken = {name for name, (a, _) in sent.items() if a.ok}
    print(f"  of {len(sent)} requests, {len(taken)} were taken, and {len(refused)} refused at the limit")
    run.claim("checker", len(refused) > 20 and len(taken) > 20, "requests were both taken and refused")
    for node in c.nodes:
        counts = ask(fast, node, "query", query="sum by (request) (count_over_time(fast_x[1d]))")["data"]["result"]
        stored = {r["metric"]["request"]: int(r["value"][1]) for r in counts}
        for name in refused:
            run.claim("L4", name not in stored, "nothing is stored of a request that was refused at the limit")
        for name in taken:
            run.claim("L4", stored.get(name) == sent[name][1], "all is stored of a request that was taken")


@story
def full_reshard(run):
    """No faults. Tenants at max_series are resharded while their bad deploys go on."""
    c = run.cluster()
    node = c.form(3)[0]
    load, tenants = Load(c, run.seed), [Tenant(c, "shop-" + mode, max_series=1000, over_series_limit=mode) for mode in ("reject", "retry")]
    scrape = lambda t: t.write(node, [[key("good_x", host=f"h{i}"), ms(), 1.0] for i in range(500)], limited=True)
    for t in tenants:
        sure(lambda: scrape(t))
        load.every(t.name, 0.5, lambda _, t=t: t.write(node, ps := [[key("junk_x", host="bad", n=next(load.serial)), ms(), 1.0] for _ in range(200)], new=[p[0] for p in ps]))
    for turn in range(4):
        time.sleep(15)
        answers = [scrape(t) for t in tenants]
        for t in tenants * (turn == 0):
            c.must("PUT", "/admin/tenants/" + t.name, {"partitions": 16})
    load.stop()
    for t, a in zip(tenants, answers):
        stored = t.read(node, "points", {"__name__": "good_x"}, ms() - 10000, ms())["data"]
        run.claim("L1 L2 O7", len(stored) == 500, f"series that existed go on: in {t.name}, {len(stored)} of 500 have their last point, which got {a.status}")


@story
def reject_room(run):
    """Tenants that reject series beyond their limit stay well under it, while faults make their senders retry."""
    c = run.cluster()
    c.form(3)
    load = Load(c, run.seed)
    load.tenants, load.watched = [], []
    tenants = [Tenant(c, f"roomy{i}", max_series=150, over_series_limit="reject") for i in range(run.seconds * 3)]

    def deploy(rng):
        if tenants:
            tenant, points = tenants.pop(), [[key("new_x", host=f"h{i}"), ms(), 1.0] for i in range(100)]
            until(lambda: 200 <= tenant.write(load.any(rng), points).status < 500, 120)
            tenant.read(load.any(rng), "series", {}, ms() - DAY, ms())
    for i in range(4):
        load.every(f"deploy{i}", 1, deploy)
    run.faults = run.faults or "kill restart wipe kill-majority pause pause-majority isolate isolate cut-link shatter".split()
    run.storm(c, run.seconds)
    run.finish(c, load)


@story
def crowded(run):
    """A stranger opens twice as many connections to each node as it may have files, while the usual clients go on."""
    c = run.cluster(files=3000, tls=False)
    c.form(3)
    subprocess.run(["ip", "addr", "add", "10.77.0.2/24", "dev", "hub"], check=True)
    subprocess.run(["prlimit", f"--pid={os.getpid()}", "--nofile=20000"], check=True)
    load, held = run.load(c, lives=False), []
    for i in range(18000):
        try:
            held.append(socket.create_connection((c.nodes[i % 3].ip, 9400), 1, ("10.77.0.2", 0)))
            held[-1].send(b"GET /api/v1/labels HTTP/1.1\r\n")
        except OSError:
            pass
        time.sleep(0.003)
    run.claim("A12", len(held) > 9000 and c.settle(5), "the nodes stay ready while a stranger fills their budgets of connections")
    t0 = now()
    [s.close() for s in held]
    run.finish(c, load)
    run.claim("A12", all(w["status"] > 0 for w in recorded(run, "write") if w["t0"] < t0), "no sender loses a connection to the stranger")


def family(node):
    """Gives the resident bytes and the seconds of processor time of a node and its sandboxes."""
    memory = seconds = 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/stat") as f:
                fields = f.read().rpartition(")")[2].split()
        except OSError:
            continue
        if node.process.pid in (int(pid), int(fields[1])):
            memory += int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
            seconds += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return memory, seconds


@story
def greedy(run):
    """One tenant asks for more memory and time than a node has, and hangs up on some queries, beside a neighbour."""
    c = run.cluster()
    node = c.form(3)[0]
    load, hog, neighbour, peak = Load(c, run.seed), Tenant(c, "hog"), Tenant(c, "neighbour"), []
    load.sender(neighbour, "h0", "remote", lambda s: [[key("up_x", host="h0"), s * 1000, 1.0]])
    load.every("reader", 0.5, lambda _: neighbour.read(node, "points", {}, ms() - 15000, ms()))
    load.every("memory", 0.2, lambda _: peak.append(family(node)[0]))
    for i in range(10):
        sure(lambda: hog.write(node, [[key("wide_x", host=f"h{i}.{k}"), ms() - 3600_000, 1.0] for k in range(2000)], backfill=True))
    costly = ["count_over_time(vector(1)[1y:1ms])", "sort(last_over_time(wide_x[1d]))", "quantile_over_time(0.5, last_over_time(wide_x[1d])[1h:100ms])",
              'count_values("v", last_over_time(wide_x[1d]) * time())']
    url = lambda expr, **more: "/api/v1/query_range?" + urlencode(dict(query=expr, start=now() - 3000, end=now(), step=0.3, **more))
    for expr in costly:
        answers = []
        together(*[lambda: answers.append(hog.add("answer", hog.call(node, "GET", url(expr, timeout="3s"), timeout=30)))] * 3)()
        run.claim("Q10", all(a.status in (422, 503) and a.t1 - a.t0 < 6 for a in answers), f"{expr} is refused, or ends at its time")
        together(*[lambda: hog.call(node, "GET", url(expr), timeout=0.5)] * 3)()
        time.sleep(3)
        before = family(node)[1]
        time.sleep(5)
        run.claim("Q10", family(node)[1] - before < 1, f"{expr} stops once its client has gone")
    load.stop()
    run.claim("Q10 L6", max(peak) < 1 << 30, f"a node stays within its --memory: {max(peak) >> 20} MiB")
