"""Trouble that reaches every tenant at once. `many-tenants` and `leap` need a build with TAGS=faults."""
import collections
import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Node, now, sh, until
from judge import millis
from load import DAY, RULES, Load, Tenant, key
from steps import ms, recorded
from stories import Run, story

NEVER = float("inf")
STEP = 10_000  # Between a host's points, and between windows, in milliseconds.
GROUP = {"name": "g", "interval": "10s", "rules": [
    {"alert": "Dead", "expr": "count_over_time(up_x[1h]) unless count_over_time(up_x[10s])"},
    {"alert": "Hot", "expr": "last_over_time(up_x[10s]) > 5"}]}

ORDERS = {"full": {"disk": "full"}, "stalled": {"stall_partition": 1}, "slow": {"peer_delay_ms": 400}}


class Relay:
    """A tenant's only sender. It keeps its ten hosts' points until they are taken. `Dead` fires if even one is missing.
    All relays use the first node while it answers, since a node holds all tenants at once only from a thousand."""

    def __init__(self, c: Cluster, load: Load, name: str) -> None:
        self.load, self.tenant = load, Tenant(c, name, partitions=4)
        self.answered = True
        self.next = ms() + random.Random(f"{load.seed}/{name}").randrange(STEP)
        self.death, self.breach, self.broken_until = NEVER, NEVER, 0.0
        load.every(name, 0, self.send)

    def measure(self, t: int) -> list[list[object]]:
        value = 9.0 if self.breach <= t < self.breach + 2 * STEP else 1.0
        return [[key("up_x", host=f"h{h}"), t, value if h == 1 else 1.0] for h in range(10) if h > 0 or t < self.death]

    def send(self, rng: random.Random) -> None:
        if self.load.stopping.wait(max(0, self.next / 1000 - now())):
            return
        times = range(self.next, max(self.next, ms()) + 1, STEP)
        points = [p for t in times for p in self.measure(t)]
        node = self.load.cluster.nodes[0] if self.answered else self.load.any(rng, "intake")
        if now() < self.broken_until:
            self.tenant.break_off(node, points, "remote")
        else:
            answer = self.tenant.write(node, points, live=True)
            self.answered = answer.status > 0
            if answer.ok:
                self.next = times[-1] + STEP
                return
        self.load.stopping.wait(rng.uniform(2, 10))

    def due(self) -> dict[tuple[str, str, str], float]:
        """Gives the alerts that must page, and the earliest start of each."""
        causes = {("Dead", "h0"): self.death, ("Hot", "h1"): self.breach}
        return {(self.tenant.name, *alert): t for alert, t in causes.items() if t < NEVER}


def start_relays(run: Run, c: Cluster, count: int) -> tuple[Load, list[Relay]]:
    c.must("PUT", "/admin/tenants/_default", {"retry_horizon_seconds": 45})
    load = Load(c, run.seed)
    with ThreadPoolExecutor(8) as pool:
        relays = list(pool.map(lambda i: Relay(c, load, f"t{i}"), range(count)))
        time.sleep(40)
        list(pool.map(lambda r: c.must("POST", RULES + "n", GROUP, tenant=r.tenant.name), relays))

    def read(rng: random.Random) -> None:
        rng.choice(relays).tenant.read(load.any(rng), "points", {"__name__": "up_x"}, ms() - 120_000, ms())
    load.every("reader", 0.1, read)
    time.sleep(20)
    return load, relays


def judge_relays(run: Run, c: Cluster, load: Load, relays: list[Relay], promise: str) -> None:
    due = {alert: t for r in relays for alert, t in r.due().items()}

    def starts() -> set[tuple[tuple[str, str, str], int]]:
        pages = [p for p in recorded(run, "page") if p["labels"]["alertname"] in ("Dead", "Hot")]
        return {(tuple(p["labels"][k] for k in ("tenant", "alertname", "host")), millis(p["starts"])) for p in pages}

    def missed() -> list[tuple[str, str, str]]:
        return sorted(set(due) - {alert for alert, _ in starts()})

    t0 = now()
    until(lambda: not missed() or time.sleep(5), 300)
    print(f"  waited {now() - t0:.0f} s for {len(due)} pages", flush=True)
    lost = missed()
    false = sorted(s for s in starts() if not due.get(s[0], NEVER) <= s[1] <= due.get(s[0], NEVER) + 2 * STEP)
    load.stop()
    run.claim("B1 B11 G10 " + promise, not false, f"every page and its start are true, but {len(false)}: {false[:3]}")
    run.claim("G11 R16 " + promise, not lost, f"every death and breach has paged, but {len(lost)}: {lost[:3]}")
    for i, r in enumerate(relays):
        r.tenant.read(c.nodes[i % len(c.nodes)], "points", {"__name__": "up_x"}, ms() - DAY, ms())


def count_holds(c: Cluster) -> dict[str, int]:
    held = c.nodes[-1].call("GET", "/admin/held?limit=100")
    return dict(collections.Counter(re.findall(r'"reason":"(\w+)"', held.text)))


@story
def many_tenants(run: Run) -> None:
    """1,300 tenants are refused, are served slowly, break off their uploads, and lose a node. Hosts die and breach."""
    c = run.cluster(partitions=4, tls=False)
    c.form(3)
    load, relays = start_relays(run, c, 1300)
    kinds, seconds = run.faults or [*ORDERS, "broken", "pause"], 50
    unharmed = run.rng.sample(relays, len(relays))
    for kind in run.rng.sample(kinds, len(kinds)):
        for r in [unharmed.pop() for _ in range(10)]:
            r.death, r.breach = (ms() + run.rng.randrange(seconds * 1000) for _ in range(2))
        nodes = c.nodes[:1] if kind == "pause" else c.nodes
        with run.fault(c, kind, nodes, majority=len(nodes) > 1, frozen=kind == "pause"):
            if kind == "pause":
                nodes[0].pause()
            elif kind == "broken":
                for r in relays:
                    r.broken_until = now() + seconds
            else:
                for n in nodes:
                    answer = n.call("POST", "/admin/faults", {**ORDERS[kind], "seconds": seconds})
                    assert answer.ok, "the program takes no faults"
            time.sleep(seconds - 5)
            print("  held for", count_holds(c), flush=True)
            time.sleep(5)
            nodes[0].resume()
        time.sleep(run.rng.choice([10, 30]))
    judge_relays(run, c, load, relays, "R23")


@story
def leap(run: Run) -> None:
    """All nodes restart with clocks that are two hours ahead, and later with the right ones. Hosts die and breach."""
    c = run.cluster(partitions=8, tls=False)
    c.form(3)
    load, relays = start_relays(run, c, 12)
    behind = Path(run.dir, "clock")
    behind.write_text("-2h")

    def ask_without_time(rng: random.Random) -> None:
        tenant = rng.choice(relays).tenant
        a = tenant.add("answer", tenant.call(load.any(rng), "GET", "/api/v1/query?query=up_x"))
        if a.ok and a.json()["tidemark"]["complete"]:
            run.claim("B10 Q13", a.json()["data"]["result"], "a complete answer about the present has its series")
    load.every("present", 0.5, ask_without_time)
    unharmed = run.rng.sample(relays, len(relays))
    for name, environment in (("leap", {"TIDEMARK_FAST_CLOCK": str(behind)}), ("leap-back", {})):
        for r in [unharmed.pop() for _ in range(3)]:
            r.death, r.breach = (ms() + run.rng.randrange(60_000) for _ in range(2))
        with run.fault(c, name, c.nodes, majority=True):
            for n in c.nodes:
                n.stop()
            for n in c.nodes:
                n.start(environment)
        time.sleep(70)
        run.strike(c, run.rng.choice(["pause", "isolate"]))
        print("  held for", count_holds(c), flush=True)
    judge_relays(run, c, load, relays, "R22")


@story
def slow_machine(run: Run) -> None:
    """Two nodes in turn share one core with five busy programs, so that their leaders and reads move. Nodes fail."""
    c = run.cluster("--block-duration", "20s")
    c.form(3)
    load, cores = run.load(c), os.sched_getaffinity(0)
    core = str(min(cores))
    for slow in run.rng.sample(c.nodes, 2):
        spin = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", core, "sh", "-c", "while :; do :; done"]
        rivals = [subprocess.Popen(spin) for _ in range(5)]
        with run.fault(c, "slow-machine", [slow]):
            sh("taskset", "-apc", core, str(slow.process.pid))

            def is_slow(node: Node = slow) -> bool:
                weight = node.call("GET", "/-/weight")  # That falls for a node that is only busy, too.
                measured = "\ntidemark_weight 0." in node.call("GET", "/metrics").text
                return measured and weight.ok and weight.text.strip() != "100%"
            run.claim("O17", until(is_slow, 60), "the node was found to be slow")
            time.sleep(20)
            other = run.rng.choice([n for n in c.nodes if n is not slow])
            with run.fault(c, "kill", [other], majority=True):  # The majority now needs the slow node.
                other.stop()
                time.sleep(12)
                other.start()
            time.sleep(15)
            for p in rivals:
                p.kill()
                p.wait()
            sh("taskset", "-apc", ",".join(map(str, cores)), str(slow.process.pid))
        run.storm(c, run.seconds / 12)
    run.finish(c, load)
