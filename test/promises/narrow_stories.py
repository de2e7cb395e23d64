"""Tenants with default settings, which start on one partition: their widening, large panels and series budgets."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import Answer, Cluster, Node, now, until
from judge import millis
from load import RULES, Load, Tenant, key
from steps import ask, holders, ms, recorded
from stories import Run, story

HOSTS = [f"h{i}" for i in range(8)]
FAULTS = ["kill", "pause", "isolate", "wipe", "restart", "cut-link", "kill-all"]
# What each expression gives at any time, on complete data. Every series has a point in each even second.
STEADY = {
    "points": ("sum(count_over_time(sig_x[10s]))", 40),
    "hosts": ("count(sig_x)", 8),
    "deltas": ("sum(increase(spent_total[10s]))", 40),
    "pair": ("sum(rate(pair_total[10s]))", 8000),
    "halves": ("sum(count_over_time(pair_total[10s]))", 40),
    "tags": ('sum(count_over_time(dd_load{region="eu"}[10s]))', 20),
    "counts": ("sum(increase(dd_orders[10s]))", 80),
}


def narrow_cluster(run: Run, count: int, *flags: str) -> Cluster:
    Cluster.narrow = True
    c = run.cluster("--block-duration", "40s", *flags)
    c.form(count)
    return c


def ready_node(c: Cluster) -> Node:
    return next((n for n in random.sample(c.nodes, len(c.nodes)) if n.ready()), c.nodes[0])


def insist(tenant: Tenant, method: str, path: str, body: object = None, **more: object) -> Answer:
    """Repeats a request that the judge has no model of, until it is taken or refused for good."""

    def settled() -> bool:
        tries.append(tenant.add("call", tenant.call(ready_node(tenant.cluster), method, path, body, **more), path=path))
        return 200 <= tries[-1].status < 500

    tries: list[Answer] = []
    assert until(settled, 240), f"{path} was never taken: {tries[-1].text[:200]}"
    return tries[-1]


def widen(c: Cluster, name: str, partitions: int) -> None:
    a = c.must("PUT", "/admin/tenants/" + name, {"partitions": partitions})
    c.record.add("widen", tenant=name, partitions=partitions, **a.facts())


class Shop:
    """A tenant with plain series, a pair, deltas and Datadog's hosts, whose rules have one right value each."""

    def __init__(self, run: Run, load: Load, name: str) -> None:
        self.run, self.tenant, self.breaches = run, Tenant(load.cluster, name), []
        self.width, self.reads, self.flushed, began = 1, True, int(now()), int(now())

        def even(measure: Callable[[str, int], list]) -> Callable[[int], list]:
            return lambda s: [measure(h, s) for h in HOSTS] if s % 2 == 0 else []

        load.sender(
            self.tenant, "plain", "lines", even(lambda h, s: [key("sig_x", host=h), s * 1000, self.signal(h, s)]), 0
        )
        load.sender(
            self.tenant,
            "deltas",
            "otlp",
            even(lambda h, s: [key("spent_total", __temporality__="delta", host=h), s * 1000, 1.0]),
            0,
        )
        for half, phase in (("a", 0), ("b", 700)):
            load.sender(
                self.tenant,
                half,
                "remote",
                even(
                    lambda h, s, half=half, phase=phase: [
                        key("pair_total", __replica__=half, instance=h),
                        s * 1000 - phase,
                        (s - began + 9) * 1000.0 - phase,
                    ]
                ),
                0,
            )
        with ThreadPoolExecutor(len(HOSTS)) as pool:  # Each answer takes up to two seconds.
            list(pool.map(self.announce, HOSTS, itertools.cycle(["eu", "us"])))
        load.every(name + "datadog", 2, self.flush)
        load.every(name + "reader", 1, self.read)
        self.steady_from = now() + 14

    def signal(self, host: str, second: int) -> float:
        return 9.0 if any(host == h and start <= second < start + 10 for h, start in self.breaches) else 1.0

    def datadog(self, path: str, body: dict) -> None:
        a = insist(self.tenant, "POST", "/datadog" + path, body, headers={"DD-API-KEY": self.tenant.token})
        self.run.claim("B12", a.ok, "a Datadog request is taken" + f": {a.status} {a.text[:200]}" * (not a.ok))

    def announce(self, host: str, region: str) -> None:
        self.datadog("/intake/", {"internalHostname": "dd" + host, "host-tags": {"system": ["region:" + region]}})

    def flush(self, _: random.Random) -> None:
        seconds = [s for s in range(self.flushed + 1, int(now())) if s % 2 == 0]
        if seconds:
            self.datadog(
                "/api/v1/series",
                {
                    "series": [
                        {"metric": metric, "type": kind, "host": "dd" + h, "points": [[s, 2] for s in seconds]}
                        for h in HOSTS
                        for metric, kind in (("dd_load", "gauge"), ("dd_orders", "count"))
                    ]
                },
            )
            self.flushed = seconds[-1]

    def read(self, rng: random.Random) -> None:
        node = rng.choice(self.tenant.cluster.nodes)
        if self.reads:
            self.tenant.read(node, "points", {"__name__": rng.choice(["sig_x", "spent_total"])}, ms() - 30_000, ms())

    def add_rules(self) -> None:
        records = [{"record": "shop:" + name, "expr": expr} for name, (expr, _) in STEADY.items()]
        alerts = [
            {"alert": "Wrong", "expr": f"abs(({expr} or vector(0)) - {want}) > 0.01", "labels": {"of": name}}
            for name, (expr, want) in STEADY.items()
        ]
        alerts += [
            {"alert": "Wrong", "expr": "absent_over_time(shop:points[11s] offset 20s) and shop:points offset 40s"},
            {"alert": "Hot", "expr": "sig_x > 5"},
        ]
        for name, rules in (("records", records), ("alerts", alerts)):
            assert insist(self.tenant, "POST", RULES + "shop", {"name": name, "interval": "5s", "rules": rules}).ok
        self.ruled_from = now()

    def widen(self, host: str) -> None:
        """A host breaches at about the moment at which its series may move."""
        self.breaches.append((host, int(now()) + 2))
        self.width *= random.choice([2, 4])
        widen(self.tenant.cluster, self.tenant.name, self.width)

    def pages(self, alert: str) -> set[tuple[str, float]]:
        """Leaves out resolutions, which after a recovery are also sent for alerts that were only listed."""
        return {
            (p["labels"].get("host") or p["labels"].get("of"), millis(p["starts"]) / 1000)
            for p in recorded(self.run, "page")
            if (p["labels"].get("tenant"), p["labels"]["alertname"]) == (self.tenant.name, alert)
            and millis(p["ends"]) / 1000 > p["t0"] + 3600
        }

    def has_evaluated(self, end: float) -> bool:
        groups = insist(self.tenant, "GET", "/api/v1/rules").json()["data"]["groups"]
        return all(g["tidemark"].get("evaluated_through", 0) > end for g in groups)

    def check_steady(self, tenant: Tenant, node: Node, end: float) -> None:
        self.check_answers(tenant, node, int(self.steady_from) + 1, end)
        self.check_records(tenant, node, self.ruled_from, end)

    def check_answers(self, tenant: Tenant, node: Node, start: int, end: float) -> None:
        for expr, want in STEADY.values():
            result = ask(tenant, node, "query_range", query=expr, start=start, end=int(end), step=1)["data"]["result"]
            got = {round(t): float(v) for r in result for t, v in r["values"]}
            wrong = [(t, got.get(t)) for t in range(start, int(end) + 1) if abs(got.get(t, 0) - want) > 0.01]
            self.run.claim(
                "B6 B7 Q4", not wrong, f"{expr} is right at each step" + f": {tenant.name} {wrong[:6]}" * bool(wrong)
            )

    def check_records(self, tenant: Tenant, node: Node, start: float, end: float) -> None:
        for name, (expr, want) in STEADY.items():
            result = ask(tenant, node, "query", query=f"shop:{name}[1h]")["data"]["result"]
            got = {t: float(v) for r in result for t, v in r["values"] if start <= t <= end}
            times = [start, *sorted(t for t in got if t > start + 5), end]
            wrong = [(t, v) for t, v in got.items() if abs(v - want) > 0.01]
            wrong += [(a, b) for a, b in itertools.pairwise(times) if b - a > (10.01 if a == start else 5.01)]
            self.run.claim(
                "B11", not wrong, f"{expr} is recorded for each window" + f": {tenant.name} {wrong[:6]}" * bool(wrong)
            )

    def check_pages(self) -> None:
        until(lambda: len(self.pages("Hot")) >= len(self.breaches), 60)
        hot, false = self.pages("Hot"), self.pages("Wrong")
        each = all(any(h == host and start <= t <= start + 7 for h, t in hot) for host, start in self.breaches)
        right = each and len(hot) == len(self.breaches)
        self.run.claim(
            "G11", right, "each breach pages once" + f": {self.tenant.name} {hot} {self.breaches}" * (not right)
        )
        self.run.claim(
            "B1", not false, "late data pages nobody" + f": {self.tenant.name} {sorted(false)[:6]}" * bool(false)
        )


def judge_shops(run: Run, shops: list[Shop]) -> float:
    """Gives the time up to which it has judged."""
    end = now() + 10
    run.claim(
        "G11", until(lambda: all(s.has_evaluated(end) for s in shops) or time.sleep(2), 400), "the rules catch up"
    )
    for shop in shops:
        shop.check_pages()
        shop.check_steady(shop.tenant, run.rng.choice(shop.tenant.cluster.nodes), end)
    return end


@story
def outgrown(run: Run) -> None:
    """A narrow tenant's max_series is raised, and it grows to 2.2 million series. It is widened as nodes fail."""
    c = narrow_cluster(run, 3, "--memory", "4GiB")
    load = Load(c, run.seed)
    shop, neighbour = shops = [Shop(run, load, name) for name in ("shop", "neighbour")]
    time.sleep(20)
    for s in shops:
        s.add_rules()
    c.must("PUT", "/admin/tenants/shop", {"max_series": 8_000_000})

    def mint(batch: int) -> None:
        t = int(now())
        lines = "\n".join(f"many,host=m{batch}x{i // 200},n={i % 200} x=1 {t}" for i in range(20_000))
        assert insist(shop.tenant, "POST", "/api/v2/write?precision=s", lines, timeout=30).ok

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(mint, range(110)))
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS[:3], 3)):
        for s in shops:
            s.breaches.append((HOSTS[turn], int(now()) + 2))
        run.strike(c, kind)
        time.sleep(10)
        print("  partitions:", c.must("GET", "/admin/tenants/shop").json()["partitions"], flush=True)
    width = lambda s: c.must("GET", "/admin/tenants/" + s.tenant.name).json()["partitions"]
    run.claim("O10", until(lambda: width(shop) > 1, 120) and width(neighbour) == 1, "only the large tenant is widened")
    time.sleep(20)
    judge_shops(run, shops)
    load.stop()
    count = ask(shop.tenant, c.nodes[0], "query", query="sum(count_over_time(many_x[1h]))")["data"]["result"][0][
        "value"
    ][1]
    run.claim("B6 B7", count == "2200000", f"each of the series has its point once: {count}")


@story
def widening(run: Run) -> None:
    """Narrow tenants with pairs, deltas, host tags and rules are widened as nodes fail. A backup is then restored."""
    c = narrow_cluster(run, 5)
    load = Load(c, run.seed)
    shops = [Shop(run, load, f"shop{i}") for i in range(6)]
    time.sleep(20)
    for shop in shops:
        shop.add_rules()
    time.sleep(15)
    timers = []
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS, 6)):
        for shop in (shops[1 + turn % 5], shops[1 + (turn + 2) % 5]):  # The first stays narrow.
            if shop.width <= 8:
                timers.append(threading.Timer(run.rng.uniform(0, 4), shop.widen, [HOSTS[turn]]))
                timers[-1].start()
        time.sleep(3)
        run.strike(c, kind)
        [t.join() for t in timers]
        time.sleep(5)
    end = judge_shops(run, shops)
    run.claim("D13", c.command(c.nodes[0], "backup", run.dir + "/backup").returncode == 0, "a backup succeeds")
    load.stop()
    c.close()
    other = run.cluster(name="restored", partitions=12)
    other.flags = other.flags[:2]
    (node,) = other.form(1)
    restored = other.command(node, "restore", "--no-gap", run.dir + "/backup")
    run.claim("D16", restored.returncode == 0, "a restore succeeds")
    for shop in shops:
        shop.check_steady(Tenant(other, shop.tenant.name), node, end)


def lose_partition(run: Run, c: Cluster, shops: list[Shop], since: float) -> None:
    """All replicas of the first partition are lost, and the survivors are recovered. A host breaches meanwhile."""
    ids, (lost, left) = c.ids(), holders(c, shops[0].tenant)
    names = [ids[n] for n in lost]
    gone = [str(p["id"]) for p in c.must("GET", "/admin/partitions").json() if set(p["replicas"]) <= set(names)]

    def check_marks(when: str) -> None:
        for shop, node in itertools.product(shops, left):
            seen = shop.tenant.read(node, "points", {"__name__": "sig_x"}, ms() - 600_000, ms())
            run.claim("B10 D18", not seen.get("complete"), f"no answer is complete {when}")

    with run.fault(c, "recover", c.nodes, majority=True):
        c.nodes = left
        [n.stop() for n in lost]
        run.record.add("loss", t0=since - 1, t1=now())
        for shop in shops:
            shop.breaches.append(("h1", int(now()) + 15))
        check_marks("without the partition")
        [n.stop() for n in left]
        c.recover(names, "--reset", ",".join(gone))
        [n.start() for n in left]
        c.settle()
        c.confirm_tokens()
        check_marks("before the loss is accepted")
        p = c.command(left[0], "restore", run.dir + "/backup")
        run.claim(
            "D16 D18", p.returncode == 0, "a restore fills in what was reset" + p.stderr[-300:] * bool(p.returncode)
        )
        c.accept_loss()


@story
def partition_lost(run: Run) -> None:
    """A narrow tenant loses its only partition, and a widened one its first. They are restored under load."""
    c = narrow_cluster(run, 6)
    load = Load(c, run.seed)
    first = lambda name: c.must("PUT", "/admin/tenants/" + name, {}).json()["partition_ids"][0]
    twin = next(name for i in itertools.count() if first(name := f"shop{i}") == first("shop"))
    shops = [Shop(run, load, name) for name in ("shop", twin)]
    time.sleep(20)
    for shop in shops:
        shop.add_rules()
    shops[1].widen("h0")
    time.sleep(45)
    saved = now()
    assert c.command(c.nodes[0], "backup", run.dir + "/backup").returncode == 0
    time.sleep(5)
    lost = now()
    lose_partition(run, c, shops, saved)
    back = now()
    time.sleep(20)  # An alert that begins in the next two windows may be listed, and not paged.
    for shop in shops:
        shop.widen("h2")
    end = now() + 40
    caught_up = until(lambda: all(s.has_evaluated(end) for s in shops) or time.sleep(2), 400)
    run.claim("G11", caught_up, "the rules catch up")
    for shop in shops:
        shop.check_answers(shop.tenant, c.nodes[0], int(shop.steady_from) + 1, saved - 6)
        shop.check_answers(shop.tenant, c.nodes[0], int(lost) + 16, end)
        shop.check_records(shop.tenant, c.nodes[0], back + 12, end)
        paged = until(lambda shop=shop: any(h == "h2" for h, _ in shop.pages("Hot")), 120)
        run.claim("G11", paged, "a breach after the recovery pages")
        told = {h for h, _ in shop.pages("Hot") | shop.pages("TidemarkRecovered")}
        run.claim("G11", "h1" in told, "a breach during the recovery pages, or is listed")
        run.claim("B1", not shop.pages("Wrong"), f"lost points page nobody {shop.pages('Wrong') or ''}")
    load.stop()
