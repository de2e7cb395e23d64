"""Compares what a tenant was paged with to what its rules give once all its points have come."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from cluster import Node
from judge import millis
from load import Tenant, key
from senders import INTERVAL, NEVER, Sender
from steps import ask
from stories import Run

FOR = 10
RULES = {
    "Load": "load > 5",
    "Disk": "max(disk_used) > 0.9",
    "ZoneErrors": 'sum(rate(errors_total{zone="a"}[30s])) > 20',
    "Ratio": "sum(rate(errors_total[30s])) / sum(rate(requests_total[30s])) > 0.1",
    "Few": "count(count_over_time(load[20s])) < 17",
    "Gone": "count_over_time(load[2m]) unless count_over_time(load[20s])",
}
POINTS = '{pod=~".+", alertname=""}[1d]'
Page = dict[str, Any]


@dataclass
class Spell:
    """An alert fires from one window to another, both included."""

    rule: str
    pod: str
    first: float
    last: float

    def has(self, page: Page) -> bool:
        same = (page["labels"]["alertname"], page["labels"].get("pod", "")) == (self.rule, self.pod)
        return same and self.first - 0.01 <= millis(page["starts"]) / 1000 <= self.last + 0.01


def spells(tenant: Tenant, node: Node, first: float, last: float) -> Iterator[Spell]:
    """Asks for each rule at each of its windows. `check_points` shows that the answers rest on the right data."""
    for rule, expr in RULES.items():
        answer = ask(tenant, node, "query_range", query=expr, start=f"{first:.3f}", end=f"{last:.3f}", step=INTERVAL)
        for series in answer["data"]["result"]:
            times = [t for t, _ in series["values"]]
            start = times[0]
            for t, following in zip(times, [*times[1:], NEVER], strict=True):
                if following - t > INTERVAL * 1.5:
                    if t - start > FOR - 0.01:
                        yield Spell(rule, series["metric"].get("pod", ""), start + FOR, t)
                    start = following


def check_points(run: Run, tenant: Tenant, node: Node, senders: list[Sender], end: float) -> None:
    stored = set()
    for series in ask(tenant, node, "query", query=POINTS, time=end)["data"]["result"]:
        labels = series["metric"]
        name = key(labels["__name__"], pod=labels["pod"], zone=labels["zone"])
        stored |= {(name, round(t * 1000), float(v)) for t, v in series["values"]}
    owed = {p for s in senders for p in s.taken if p[1] / 1000 < min(end, s.drops_from)}
    lost = sorted(owed - stored, key=lambda p: p[1])
    foreign = sorted(stored - {p for s in senders for p in s.taken})
    run.claim("B5 B6", owed and not lost, f"{tenant.name} has its {len(owed)} points: {len(lost)} lost {lost[:2]}")
    run.claim("B5 B6", not foreign, f"{tenant.name} has no other points {foreign[:2]}")


def is_resolved(page: Page) -> bool:
    return millis(page["ends"]) / 1000 <= page["t0"] + 1


def check_truth(run: Run, name: str, pages: list[Page], truth: list[Spell], end: float) -> None:
    """No page is false, and none ends early or stays for good."""
    own = [p for p in pages if p["labels"]["alertname"] in RULES and millis(p["starts"]) / 1000 <= end]
    false = {(p["labels"]["alertname"], p["labels"].get("pod"), p["starts"]) for p in own
             if not any(s.has(p) for s in truth)}
    run.claim("B1 B11 G10", not false, f"{name} has no false page: {len(false)} {sorted(false, key=str)[:4]}")
    for spell in truth:
        ends = [millis(p["ends"]) / 1000 for p in own if spell.has(p) and is_resolved(p)]
        run.claim("G10", all(t > spell.last for t in ends), f"{name}: {spell} is not resolved early {ends[:1]}")
        if spell.last < end - 60 and any(spell.has(p) for p in own):
            run.claim("R7", ends, f"{name}: {spell} is resolved")


def paged_at(spell: Spell, pages: list[Page]) -> float:
    """An earlier spell of an alert that no late point can undo may be listed instead."""
    listed = [p for p in pages if p["labels"]["alertname"] == "TidemarkEarlierBreach" and spell.rule in p["spells"]]
    return min((p["t0"] for p in [p for p in pages if spell.has(p)] or listed), default=NEVER)


def named_at(spell: Spell, pages: list[Page]) -> float:
    notices = [p for p in pages if p["labels"]["alertname"] == "TidemarkSourceSilent" and not is_resolved(p)]
    return min((p["t0"] for p in notices if spell.rule in p["notes"].get("withheld", "")), default=NEVER)
