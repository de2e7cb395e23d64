"""What a narrow tenant's team relies on as it is widened: large panels that are refreshed, and series budgets."""

import itertools
import json
import math
import random
import re
import time
from urllib.parse import urlencode

from cluster import Node, now
from load import Load, Tenant, encode, key, key_of
from narrow_stories import FAULTS, insist, narrow_cluster, ready_node, widen
from steps import ask, ms, sure
from stories import Run, story

PANELS = [
    "sum by (dc) (sum_over_time(big_x[10s]))",
    "count by (dc) (big_x)",
    "max(max_over_time(big_x[20s] offset 30s))",
    "avg by (dc) (rate(big_x[30s]))",
    "stddev(big_x)",
    "sum(rate(pair_total[20s]))",
    "sum by (job) (count_over_time(pair_total[10s]))",
    "sum(pair_total)",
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
        load.every(name + "change", 6, self.change)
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
            for half in "ab":
                self.scrape(half, [s for s in seconds if s // 30 % 5 != "a b".index(half)], range(200))
            self.through = seconds[-1]

    def scrape(self, half: str, seconds: list[int], targets: range) -> None:
        """Each half of the pair is away for 30 s in every 150."""
        points = [
            [key(name, __replica__=half, job=f"j{i % 2}", instance=f"i{i}"), s * 1000 - 700 * (half == "b"), v]
            for i in targets
            for s in seconds
            for name, v in (("up", 1), ("pair_total", s - self.began + (half == "a")))
        ]
        if points:
            self.send("remote", points)

    def change(self, rng: random.Random) -> None:
        i, n = rng.randrange(800), float(next(self.serial))
        t, host = (
            (self.through - rng.choice([4, 30, 58, 62, 118, 122, 240, 400])) * 1000,
            {"host": f"h{i}", "dc": f"d{i % 3}"},
        )
        kind = rng.choice(["late", "late", "series", "metric", "delta", "range", "whole", "half", "half"])
        if kind in ("range", "whole"):
            span = {"start": t / 1000 - 20, "end": t / 1000} if kind == "range" else {}
            match = {"match[]": f'{{host="h{i}"}}', **span}
            assert insist(self.tenant, "POST", "/api/v1/admin/tsdb/delete_series?" + urlencode(match), timeout=30).ok
        elif kind == "half":
            self.scrape(rng.choice("ab"), list(range(t // 1000 - 40, t // 1000, 2)), range(i % 180, i % 180 + 20))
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
                "Q7 Q14",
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
    reuses = {}
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS, 6)):
        time.sleep(20)
        for n in c.nodes:
            counts = re.findall(r"\ntidemark_query_scan_reuses_total (.*)", n.call("GET", "/metrics").text)
            reuses[n.process.pid] = sum(map(float, counts))
        if turn in (1, 4):
            widen(c, "widened", 2 if turn == 1 else 3)
        run.strike(c, kind)
    time.sleep(20)
    load.stop()
    print(f"  kept parts were used at least {sum(reuses.values()):.0f} times")
    run.claim("Q7", sum(reuses.values()) > 20, "replicas have used their kept parts")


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
        run.claim("L2 T7", right, "only a full job's new series are refused" + f": {job} {a.text[:200]}" * (not right))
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
            run.claim("B6 L2 T7", not lost,
                      "every acknowledged point is returned" + f": {sorted(lost)[:3]}" * bool(lost))
            if job == "good" or refused and refused[0] < a.t0:
                run.claim(
                    "Q12 T7", warned == (job == "bad"), f"only answers that could have read a lost series warn: {job}"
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
