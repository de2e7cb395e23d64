"""A team's own controls, and the queries that its dashboards repeat."""

import itertools
import random
from collections import Counter
from collections.abc import Callable

from cluster import Answer, Node, now
from judge import millis
from load import Load, Tenant, encode, key, key_of, labels_of
from steps import ask, ms, recorded, sure
from stories import Run, story

LAST = "last_over_time(pod_x[1h])"
SETTLED = 60  # Seconds after which no paused node can still hold an earlier try of a request.
# Each pod keeps to one protocol, since a series' third change of writer in five minutes gets 400.
PROTOCOLS = ("remote", "lines", "otlp")
Values = dict[str, float]


def by_zone(last: Values, reduce: Callable[[list[float]], float]) -> Values:
    zones: dict[str, list[float]] = {}
    for series, v in last.items():
        zones.setdefault(key("", zone=labels_of(series)["zone"]), []).append(v)
    return {zone: reduce(values) for zone, values in zones.items()}


def answers(last: Values) -> dict[str, Values]:
    """Gives what each query must answer, from the newest value of each series."""
    sums, values = by_zone(last, sum), list(last.values())
    return {
        LAST: last,
        f"sort_desc(sum by (zone) ({LAST}))": sums,
        "max by (zone) (last_over_time(pod_x[1h] @ end()))": by_zone(last, max),
        f'count_values("v", {LAST})': {key("", v=int(v)): n for v, n in Counter(values).items()},
        f"sum by (zone) ({LAST}) - scalar(count({LAST}))": {z: v - len(last) for z, v in sums.items()},
        f"sum({LAST} > 95) or vector(0)": {"": sum(v for v in values if v > 95)},
        f"sum(topk(7, {LAST}))": {"": sum(sorted(values)[-7:])},
        f'sum(last_over_time(pod_x{{zone="z0"}}[1h]) * {LAST})':
            {"": sum(v * v for s, v in last.items() if s.endswith("=z0"))},
        f'sum by (j) (label_join({LAST}, "j", "-", "zone"))': {z.replace("zone", "j"): v for z, v in sums.items()},
    }


class Team:
    """Does one thing at a time, and repeats it until it is acknowledged. So each query has one right answer."""

    def __init__(self, run: Run, load: Load) -> None:
        c = load.cluster
        self.run, self.load, self.tenant = run, load, Tenant(c, "team", partitions=2)
        self.manager = Tenant(c, "team", token=c.token("team", ["read", "manage"])["token"])
        self.manage("PUT", "settings", {"metric_relabel_configs": [
            {"action": "drop", "source_labels": ["pod"], "regex": "junk.*"}]})
        narrow = self.manage("POST", "tokens", {"name": "n", "scopes": ["read"], "selector": '{zone="z0"}'})
        self.narrow = Tenant(c, "team", token=narrow["token"])
        self.serial = itertools.count()
        self.running = [self.new_pod() for _ in range(240)]
        self.last: Values = {}
        self.ended: Values = {}
        self.deleted: Values = {}

    def node(self) -> Node:
        nodes = self.load.cluster.nodes
        return next((n for n in random.sample(nodes, len(nodes)) if n.ready()), nodes[0])

    def insist(self, tenant: Tenant, method: str, path: str, body: object = None) -> dict:
        tries = []
        sure(lambda: tries.append(tenant.call(self.node(), method, path, body)) or tries[-1], 180)
        return tries[-1].json() if tries[-1].text else {}

    def manage(self, method: str, path: str, body: object = None) -> dict:
        return self.insist(self.manager, method, "/api/v1/" + path, body)

    def new_pod(self) -> str:
        n = next(self.serial)
        return key("pod_x", pod=f"p{n}", zone=f"z{n % 3 if n % 40 else n}")

    def write(self, points: list[list], protocol: str) -> Answer:
        """Adds a series that the team drops, and leaves it out of the record, so that no answer may have it."""
        t = points[0][1]
        path, body, headers = encode(protocol, [*points, [key("pod_x", pod=f"junk{t}", zone="z0"), t, 1.0]])
        a = self.tenant.call(self.node(), "POST", path, body, headers=headers, timeout=12)
        return self.tenant.add("write", a, points=points, bad=0, protocol=protocol, describe=[], backfill=False,
                               retry_after=a.headers.get("retry-after"))

    def change(self, rng: random.Random) -> int:
        """A pod is replaced, one that has ended is deleted, and one that was deleted returns."""
        self.ended[self.running.pop(rng.randrange(len(self.running)))] = now()
        back = [s for s, t in self.deleted.items() if t < now() - SETTLED and rng.random() < 0.1][:1]
        self.running += back or [self.new_pod()]
        self.deleted.pop(self.running[-1], None)
        for series in [s for s, t in self.ended.items() if t < now() - SETTLED][:1]:
            sure(lambda s=series: self.tenant.delete(self.node(), labels_of(s)), 180)
            self.deleted[series] = now()
            del self.ended[series]
            self.last.pop(series, None)
        t, fresh = ms(), {s: float(rng.randrange(100)) for s in self.running}
        for i, protocol in enumerate(PROTOCOLS):
            points = [[s, t, v] for s, v in fresh.items() if int(labels_of(s)["pod"][1:]) // 3 % len(PROTOCOLS) == i]
            sure(lambda points=points, protocol=protocol: self.write(points, protocol), 180)
        self.last |= fresh
        return t

    def step(self, rng: random.Random) -> None:
        t = self.change(rng) / 1000
        seen = {s: v for s, v in self.last.items() if s.endswith("=z0")}
        for promise, reader, last in (("B6 D1 Q4 T3", self.tenant, self.last), ("T2", self.narrow, seen)):
            for expr, want in answers(last).items():
                result = ask(reader, self.node(), "query", query=expr, time=t)["data"]["result"]
                got = {key_of(r["metric"]): float(r["value"][1]) for r in result}
                self.run.claim(promise, got == want, f"{expr} is right {sorted(got.items() ^ want.items())[:4]}")
            zones = ask(reader, self.node(), "label/zone/values", **{"match[]": "pod_x"})["data"]
            wrong = set(zones) ^ {labels_of(s)["zone"] for s in last}
            self.run.claim("Q6 D3", not wrong, f"the zones are listed {sorted(wrong)}")


def check_history(run: Run, tenant: Tenant, node: Node) -> None:
    def spell(labels: dict[str, str], start: str) -> tuple[object, ...]:
        return labels["alertname"], labels.get("host"), labels.get("dc"), millis(start)

    paged = {spell(p["labels"], p["starts"]) for p in recorded(run, "page")
             if p["labels"].get("tenant") == tenant.name and not p["labels"]["alertname"].startswith("Tidemark")}
    events = ask(tenant, node, "alerts/history")["data"]["events"]
    listed = {spell(a, e["time"]) for e in events if e["type"] == "firing" for a in e["alerts"]}
    odd = [sorted(some, key=str)[:3] for some in (paged - listed, listed - paged)]
    run.claim("T4", paged and paged == listed, f"the history has just the {len(paged)} alerts that paged {odd}")


@story
def team(run: Run) -> None:
    """Nodes fail while a team's pods come, go and are deleted. It repeats its queries, also with a narrow token."""
    c = run.cluster("--block-duration", "40s")
    c.form(3)
    load = run.load(c, lives=False)
    us = Team(run, load)
    load.every("team", 1, us.step)
    for turn in range(1, 5):
        us.manage("PUT", "settings", {"max_series_per_metric": 10_000 + turn})
        kept, revoked = (us.manage("POST", "tokens", {"name": "t", "scopes": ["read"]})["id"] for _ in range(2))
        us.manage("DELETE", "tokens/" + revoked)
        run.storm(c, run.seconds / 4)
        tokens, settings = str(us.manage("GET", "tokens")), str(us.manage("GET", "settings"))
        run.claim("T1", kept in tokens and revoked not in tokens, "a team's changes of tokens survive")
        run.claim("T1", f"'max_series_per_metric': {10_000 + turn}" in settings, "a team's own setting survives")
    run.finish(c, load)
    for node in c.nodes:
        check_history(run, load.watched[0], node)
