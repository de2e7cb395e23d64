"""Rules with long windows, of which nodes keep an outline between two evaluations."""

import itertools
import math
import random
import re
import time

from cluster import now, until
from judge import extrapolate
from load import RULES, Load, Tenant, key
from narrow_stories import FAULTS, insist, narrow_cluster, ready_node, widen
from steps import ask, ms, sure
from stories import Run, story

SERIES, PAST = 120, 240
RANGES = {"rate": 180, "increase": 90, "delta": 120, "resets": 200, "changes": 75, "count_over_time": 150,
          "last_over_time": 100}


def expected(function: str, points: list[list], t: int) -> float | None:
    span = RANGES[function] * 1000
    window = [p for p in points if t - span < p[0] <= t]
    values = [v for _, v in window]
    if function in ("rate", "increase", "delta"):
        change = extrapolate(window, t, function != "delta", span)
        return change / RANGES[function] if function == "rate" and change is not None else change
    steps = list(itertools.pairwise(values))
    return {
        "resets": sum(b < a for a, b in steps),
        "changes": sum(b != a for a, b in steps),
        "count_over_time": len(values),
        "last_over_time": values[-1],
    }[function] if values else None


class Counters:
    """Counters that are reset, begin and end. The past of each is changed at most once."""

    def __init__(self, run: Run, load: Load, name: str) -> None:
        self.run, self.tenant, self.began = run, Tenant(load.cluster, name), int(now())
        self.changed: dict[int, float] = {}
        load.sender(self.tenant, "all", "remote", self.measure, 0)
        past = [p for s in range(self.began - PAST, self.began + 1) for p in self.measure(s)]
        sure(lambda: self.tenant.write(ready_node(load.cluster), past, backfill=True))
        rules = [{"record": "kept:" + f, "expr": f"{f}(c_total[{span}s])"} for f, span in RANGES.items()]
        rules.append({"record": "kept:tick", "expr": "vector(1)"})
        assert insist(self.tenant, "POST", RULES + "kept", {"name": "g", "interval": "5s", "rules": rules}).ok
        load.every(name + "change", 2, self.change)

    def measure(self, second: int) -> list[list]:
        n = second - self.began + PAST
        alive = [i for i in range(SERIES) if (n + i) % 3 == 0 and (i % 10 or (n + i * 7) // 130 % 2)]
        return [[key("c_total", host=f"h{i}"), second * 1000, n // 5 % (11 + i) * 1.5 + i % 2] for i in alive]

    def change(self, rng: random.Random) -> None:
        i, t = rng.randrange(SERIES), (int(now()) - rng.randint(20, 200)) * 1000
        if i in self.changed:
            return
        self.changed[i], c = math.inf, self.tenant.cluster
        if rng.random() < 0.6:
            point = [key("c_total", host=f"h{i}"), t + 500, rng.choice([0.0, 500.0])]
            sure(lambda: self.tenant.write(ready_node(c), [point], backfill=True), 120)
        else:
            sure(lambda: self.tenant.delete(ready_node(c), {"__name__": "c_total", "host": f"h{i}"},
                                            t - 15_000, t), 120)
        self.changed[i] = now()

    def recorded(self, name: str) -> dict[tuple[str, int], float]:
        result = ask(self.tenant, self.tenant.cluster.nodes[0], "query", query=f"kept:{name}[1h]")["data"]["result"]
        return {(r["metric"].get("host"), round(t * 1000)): float(v) for r in result for t, v in r["values"]}

    def judge(self, end: float) -> None:
        """A window after a change must show it.
        One before it may have been evaluated before or after, and is left out."""
        raw = self.tenant.read(self.tenant.cluster.nodes[0], "points", {"__name__": "c_total"}, ms() - 3600_000, ms())
        assert raw["complete"]
        points, windows = dict(raw["data"]), sorted(t for _, t in self.recorded("tick") if t <= end * 1000)
        self.run.claim("G11", all(b - a == 5000 for a, b in itertools.pairwise(windows)), "no window is skipped")
        for function in RANGES:
            got = self.recorded(function)
            for i in range(SERIES):
                mine, wrong = points.get(key("c_total", host=f"h{i}"), []), []
                for t in (t for t in windows if t > self.changed.get(i, 0) * 1000):
                    have, want = got.get((f"h{i}", t)), expected(function, mine, t)
                    if have != want and (None in (have, want) or not math.isclose(have, want, rel_tol=1e-11)):
                        wrong.append((t, have, want))
                detail = f": {self.tenant.name} h{i}, changed at {self.changed.get(i)}: {wrong[:3]}"
                self.run.claim("R24 R3", not wrong, f"{function} of a long window is right" + detail * bool(wrong))


@story
def long_windows(run: Run) -> None:
    """Rules record functions of windows of minutes, through late points, deletions, a widening and faults."""
    c = narrow_cluster(run, 4)
    load, kept = Load(c, run.seed), 0.0
    tenants = [Counters(run, load, name) for name in ("narrow", "widened")]
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS, 4)):
        time.sleep(40)
        for n in c.nodes:
            kept += sum(map(float, re.findall(r"\ntidemark_query_kept_windows_bytes (.*)",
                                              n.call("GET", "/metrics").text)))
        if turn == 1:
            widen(c, "widened", 3)
        run.strike(c, kind)
    end = now() + 30

    def caught_up(t: Counters) -> bool:
        group = insist(t.tenant, "GET", "/api/v1/rules").json()["data"]["groups"][0]
        return group["tidemark"].get("evaluated_through", 0) > end

    run.claim("R16", until(lambda: all(map(caught_up, tenants)) or time.sleep(2), 300), "the rules catch up")
    load.stop()
    run.claim("R24", kept > 0, "nodes have kept outlines")
    for t in tenants:
        t.judge(end)
