"""Tenants with default settings, which start on one partition: their widening, large panels and series budgets."""

import itertools
import json
import math
import random
import re
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from cluster import Answer, Cluster, Node, now, until
from judge import millis
from load import RULES, Load, Tenant, encode, key, key_of
from steps import ask, ms, recorded, sure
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
        self.width, self.flushed, began = 1, int(now()), int(now())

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
        return {
            (p["labels"].get("host") or p["labels"].get("of"), millis(p["starts"]) / 1000)
            for p in recorded(self.run, "page")
            if (p["labels"].get("tenant"), p["labels"]["alertname"]) == (self.tenant.name, alert)
        }

    def has_evaluated(self, end: float) -> bool:
        groups = insist(self.tenant, "GET", "/api/v1/rules").json()["data"]["groups"]
        return all(g["tidemark"].get("evaluated_through", 0) > end for g in groups)

    def check_steady(self, tenant: Tenant, node: Node, end: float) -> None:
        for name, (expr, want) in STEADY.items():
            start = int(self.steady_from) + 1
            result = ask(tenant, node, "query_range", query=expr, start=start, end=int(end), step=1)["data"]["result"]
            got = {round(t): float(v) for r in result for t, v in r["values"]}
            wrong = [(t, got.get(t)) for t in range(start, int(end) + 1) if abs(got.get(t, 0) - want) > 0.01]
            self.run.claim(
                "B6 B7 Q4", not wrong, f"{expr} is right at each step" + f": {tenant.name} {wrong[:6]}" * bool(wrong)
            )
            result = ask(tenant, node, "query", query=f"shop:{name}[1h]")["data"]["result"]
            got = {t: float(v) for r in result for t, v in r["values"] if t <= end}
            times = [self.ruled_from, *sorted(t for t in got if t > self.ruled_from + 5), end]
            wrong = [(t, v) for t, v in got.items() if abs(v - want) > 0.01]
            wrong += [(a, b) for a, b in itertools.pairwise(times) if b - a > (10.01 if a == self.ruled_from else 5.01)]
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
    run.claim("D16", other.command(node, "restore", run.dir + "/backup").returncode == 0, "a restore succeeds")
    for shop in shops:
        shop.check_steady(Tenant(other, shop.tenant.name), node, end)


PANELS = [
    "sum by (dc) (sum_over_time(big_x[10s]))",
    "count by (dc) (big_x)",
    "max(max_over_time(big_x[20s] offset 30s))",
    "avg by (dc) (rate(big_x[30s]))",
    "stddev(big_x)",
    "sum(increase(paid_total[20s]))",
    'sum({__name__=~"big_.*"})',
]


class Board:
    """A tenant whose past keeps changing, and whose panels are large enough for replicas to keep."""

    def __init__(self, run: Run, load: Load, name: str) -> None:
        self.run, self.tenant, self.serial = run, Tenant(load.cluster, name), itertools.count(1)
        self.began = self.through = int(now()) // 2 * 2 - 600
        while self.through < now() - 60:
            self.catch_up(load.cluster)
        load.every(name + "live", 1, self.catch_up)
        load.every(name + "change", 2, self.change)
        for i in range(2):
            load.every(f"{name}viewer{i}", 0.2, self.view)

    def send(self, protocol: str, points: list[list]) -> None:
        path, body, headers = encode(protocol, points)
        a = insist(self.tenant, "POST", path, body, headers={**headers, "X-Tidemark-Backfill": "true"})
        assert a.ok or "conflicting" in a.text, a.text

    def catch_up(self, _: object) -> None:
        seconds = range(self.through + 2, min(int(now()), self.through + 61), 2)
        if seconds:
            self.send(
                "lines",
                [
                    [key("big_x", host=f"h{i}", dc=f"d{i % 3}"), s * 1000, s - self.began + i]
                    for i in range(800)
                    for s in seconds
                ],
            )
            self.send(
                "otlp",
                [
                    [key("paid_total", __temporality__="delta", host=f"h{i}"), s * 1000, 1.0]
                    for i in range(150)
                    for s in seconds
                ],
            )
            self.through = seconds[-1]

    def change(self, rng: random.Random) -> None:
        i, n = rng.randrange(800), float(next(self.serial))
        t, host = (
            (self.through - rng.choice([4, 30, 58, 62, 118, 122, 240, 400])) * 1000,
            {"host": f"h{i}", "dc": f"d{i % 3}"},
        )
        kind = rng.choice(["late", "late", "series", "metric", "delta", "range", "whole"])
        if kind in ("range", "whole"):
            span = {"start": t / 1000 - 20, "end": t / 1000} if kind == "range" else {}
            match = {"match[]": f'{{host="h{i}"}}', **span}
            assert insist(self.tenant, "POST", "/api/v1/admin/tsdb/delete_series?" + urlencode(match), timeout=30).ok
        elif kind == "delta":
            self.send("otlp", [[key("paid_total", __temporality__="delta", host=f"h{i % 150}"), t, 1 + n]])
        else:
            series = {
                "late": key("big_x", **host),
                "series": key("big_x", host=f"n{n}", dc=f"e{n % 4}"),
                "metric": key("big_y", **host),
            }
            self.send("lines", [[series[kind], t + 1 + rng.randrange(1998), 5000 + n]])

    def panel(self, node: Node, url: str, headers: dict[str, str]) -> dict | None:
        a = self.tenant.add("panel", self.tenant.call(node, "GET", url, headers=headers), url=url, stored=not headers)
        self.run.claim(
            "G8",
            a.status in (-1, 0, 200, 503),
            "a panel fails only with 503" + f": {a.text[:200]}" * (400 <= a.status < 503),
        )
        if a.ok and a.json()["tidemark"]["complete"]:
            return {(key_of(r["metric"]), t): float(v) for r in a.json()["data"]["result"] for t, v in r["values"]}
        return None

    def view(self, rng: random.Random) -> None:
        """It is judged where the full reads around it agree. A new threshold passes the coordinator's cache."""
        expr, step = rng.choice(PANELS), rng.choice([2, 10])
        end = (int(now()) - rng.choice([0, 0, 0, 20, 90])) // step * step
        url = "/api/v1/query_range?" + urlencode(
            {
                "query": f"{expr} > -{next(self.serial) if rng.random() < 0.7 else 1}",
                "start": end - rng.choice([40, 400, 400, 500]),
                "end": end,
                "step": step,
            }
        )
        c, full = self.tenant.cluster, {"Cache-Control": "no-store"}
        before, kept, after = (self.panel(ready_node(c), url, headers) for headers in (full, {}, full))
        if before is not None and kept is not None and after is not None:

            def same(a: dict, b: dict, k: tuple) -> bool:
                return k in a and k in b and math.isclose(a[k], b[k], rel_tol=1e-9, abs_tol=1e-9)

            wrong = [
                (k, kept.get(k), after.get(k))
                for k in sorted({*kept, *after})
                if (same(before, after, k) or k not in before and k not in after) and not same(kept, after, k)
            ]
            self.run.claim(
                "Q7",
                not wrong,
                "a refresh equals a full read" + f": {self.tenant.name} {url} {wrong[:4]}" * bool(wrong),
            )


@story
def panels(run: Run) -> None:
    """Large panels are refreshed through late points, deletions, widenings and faults, and compared with full reads."""
    c = narrow_cluster(run, 4)
    load = Load(c, run.seed)
    for name in ("narrow", "widened"):
        Board(run, load, name)
    reuses = 0.0
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS, 6)):
        time.sleep(20)
        for n in c.nodes:
            reuses = max(
                [
                    reuses,
                    *map(
                        float,
                        re.findall(
                            r"^tidemark_query_scan_reuses_total (.*)", n.call("GET", "/metrics").text, re.MULTILINE
                        ),
                    ),
                ]
            )
        if turn in (1, 4):
            widen(c, "widened", 2 if turn == 1 else 3)
        run.strike(c, kind)
    time.sleep(20)
    load.stop()
    print(f"  one node's kept parts were used {reuses:.0f} times")
    run.claim("Q7", reuses > 20, "replicas have used their kept parts")


@story
def budgets(run: Run) -> None:
    """One job bursts past its series budget, and another keeps to its own. Nodes fail, and the tenant is widened."""
    c = narrow_cluster(run, 4)
    load, serial = Load(c, run.seed), itertools.count()
    shop = Tenant(c, "shop", series_budgets=[{"label": "job", "max_series": 100}])
    began, owed, refused = now(), set(), []

    def send(job: str, old: int, fresh: int) -> None:
        t = ms()
        known = [[key("job_x", job=job, instance=f"i{i}"), t, 1.0] for i in range(old)]
        new = [[key("job_x", job=job, instance=f"n{next(serial)}"), t, 1.0] for _ in range(fresh)]
        path, body, headers = encode("remote", known + new)
        a = insist(shop, "POST", path, body, headers=headers)
        right = a.ok or a.status == 400 and bool(new)
        run.claim("L2", right, "only a full job's new series are refused" + f": {job} {a.text[:200]}" * (not right))
        owed.update((s, t) for s, t, _ in known + new * a.ok)
        refused.extend([a.t1] * (not a.ok))

    def read(rng: random.Random) -> None:
        job, due = rng.choice(["good", "bad"]), set(owed)
        a = shop.call(load.any(rng), "GET", "/api/v1/query?" + urlencode({"query": f'job_x{{job="{job}"}}[1h]'}))
        if a.ok and a.json()["tidemark"]["complete"]:
            result, warned = a.json()["data"]["result"], "rejected:" in json.dumps(a.json().get("warnings"))
            shop.add("budget", a, job=job, series=len(result), warned=warned)
            lost = {p for p in due if p[0].endswith(job)} - {
                (key_of(r["metric"]), round(t * 1000)) for r in result for t, _ in r["values"]
            }
            run.claim("B6 L2", not lost, "every acknowledged point is returned" + f": {sorted(lost)[:3]}" * bool(lost))
            if job == "good" or refused and refused[0] < a.t0:
                run.claim(
                    "Q12", warned == (job == "bad"), f"only answers that could have read a lost series warn: {job}"
                )

    send("bad", 10, 0)
    load.every("good", 1, lambda _: send("good", min(95, 10 + int(now() - began) // 2), 0))
    for i in range(2):
        load.every(f"bad{i}", 0.5, lambda _: send("bad", 10, 5))
    load.every("reader", 0.5, read)
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS, 6)):
        time.sleep(10)
        if turn == 3:
            widen(c, "shop", 4)
        run.strike(c, kind)
    time.sleep(15)
    load.stop()
    sure(lambda: shop.call(c.nodes[0], "GET", "/api/v1/labels"))
    series = len(ask(shop, c.nodes[0], "series", **{"match[]": '{job="bad"}'})["data"])
    print(f"  the job has {series} series, and {len(refused)} of its requests got 400")
    run.claim(
        "L3",
        refused and 100 <= series <= 250,
        "a budget is at most doubled by a resharding, and passed a little in faults",
    )
