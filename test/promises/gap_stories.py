"""Senders that fail where no node can see it."""
import random
import time

from cluster import Cluster, now, until
from judge import millis
from load import RULES, Load, Tenant, key
from steps import recorded
from stories import QUICK, Run, story

NEVER = float("inf")
HOSTS = 4
# Each of these is true only while a host's points are missing.
ABOUT_GAPS = {
    "Dead": "count_over_time(up_x[1h]) unless count_over_time(up_x[5s])",
    "Absent": 'absent_over_time(up_x{host="h0"}[5s])',
    "Few": f"count(count_over_time(up_x[5s])) < {HOSTS}",
    "Slow": f"sum(rate(up_x[8s])) < {HOSTS - 0.5}",
    "Stale": "time() - up_x > 6",
    "Recorded": f"hosts:count < {HOSTS}",
}
GROUPS = {
    "alerts": [{"alert": name, "expr": expr} for name, expr in {**ABOUT_GAPS, "Busy": "rate(up_x[8s]) > 0.5"}.items()],
    "records": [{"record": "hosts:count", "expr": "count(count_over_time(up_x[5s]))"}],
}


class Host:
    """Its value is the time. It keeps its points through silences that are shorter than a retry horizon."""

    def __init__(self, load: Load, tenant: Tenant, name: str) -> None:
        self.load, self.tenant, self.name = load, tenant, name
        self.next, self.silent_until, self.death = int(now()), 0.0, NEVER
        self.shunned: dict[object, float] = {}
        load.every(tenant.name + name, 0.7, self.send)

    def send(self, rng: random.Random) -> None:
        seconds = range(self.next, int(min(now(), self.death)))
        if now() < self.silent_until or not seconds:
            return
        node = min(rng.sample(self.load.cluster.nodes, 3), key=lambda n: max(now(), self.shunned.get(n, 0)) // 1)
        if self.tenant.write(node, [[key("up_x", host=self.name), s * 1000, float(s)] for s in seconds]).ok:
            self.next = seconds.stop
        else:
            self.shunned[node] = now() + 20


def start_hosts(run: Run, c: Cluster, load: Load) -> dict[str, list[Host]]:
    tenants = [Tenant(c, f"t{i}", **QUICK) for i in range(8)]
    hosts = {t.name: [Host(load, t, f"h{h}") for h in range(HOSTS)] for t in tenants}
    time.sleep(25)
    for t in tenants:
        for name in ("records", "alerts"):
            c.must("POST", RULES + "n", {"name": name, "interval": "2s", "rules": GROUPS[name]}, tenant=t.name)
    time.sleep(10)
    return hosts


@story
def unseen_gaps(run: Run) -> None:
    """Single hosts fall silent for up to 25 s and then deliver their points, while nodes fail. In the end some die."""
    c = run.cluster(partitions=8, tls=False)
    c.form(3)
    load = Load(c, run.seed)
    hosts = start_hosts(run, c, load)

    def silence(rng: random.Random) -> None:
        host = rng.choice(rng.choice(list(hosts.values())))
        if now() < load.calm and host.next > now() - 2 and host.silent_until < now() - 15:
            host.silent_until = now() + rng.uniform(8, 25)
            run.record.add("silence", tenant=host.tenant.name, host=host.name, t1=host.silent_until)
    load.every("silences", 1.5, silence)
    time.sleep(40)
    run.faults = run.faults or ["kill", "pause", "isolate", "kill-all", "wipe"]
    run.storm(c, run.seconds / 2)
    load.calm, deaths = now(), {}
    for name in run.rng.sample(sorted(hosts), 4):
        deaths[name] = hosts[name][0].death = now() + run.rng.uniform(0, 10)
    run.storm(c, 1)

    def pages() -> list[dict]:
        return [p for p in recorded(run, "page") if p["labels"]["alertname"] in (*ABOUT_GAPS, "Busy")]

    def is_due(page: dict, when: str) -> bool:
        labels = page["labels"]
        return labels.get("host", "h0") == "h0" and millis(page[when]) / 1000 > deaths.get(labels["tenant"], NEVER)

    def missed() -> list[tuple[str, str]]:
        told = {(p["labels"]["tenant"], p["labels"]["alertname"]) for p in pages() if is_due(p, "starts")}
        return [(tenant, name) for tenant in deaths for name in ABOUT_GAPS if (tenant, name) not in told]

    until(lambda: not missed() or time.sleep(3), 300)
    load.stop()
    run.claim("G11 R16", not missed(), f"every alert about a host that has died pages {missed() or ''}")
    for p in pages():
        name, resolved = p["labels"]["alertname"], millis(p["ends"]) / 1000 < p["t0"] + 3600
        if name != "Busy" or resolved:
            when = "ends" if name == "Busy" else "starts"
            run.record.add("claim", promise="B1 B11 G10 R21", ok=is_due(p, when),
                           what=f"{name} {when} only for a host that has died",
                           tenant=p["labels"]["tenant"], node=p["labels"].get("host", ""), t0=millis(p[when]) / 1000)
