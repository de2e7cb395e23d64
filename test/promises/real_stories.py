"""Ordinary outages, with real senders behind HAProxy. An even seed has that in HTTP mode, and an odd one in TCP mode.

A Prometheus, a vmagent and a Collector each carry a tenant with pods in three zones. Three more are the sites of a
fourth tenant, one in each zone. Zone c is the one that fails. The sites name themselves in X-Tidemark-Source, and the
others do for about half of the seeds.
"""

import itertools
import os
import signal
import time
from collections.abc import Collection
from urllib.parse import urlencode

import real_judge
from cluster import BIN, HUB, OLD_BIN, Node, now, until
from crowd import Crowd
from load import RULES, Load, Tenant
from real_judge import FOR, Page, Spell
from senders import BALANCER, BALANCER_IP, INTERVAL, NEVER, ZONES, Pods, Sender, balance
from steps import ask, recorded, together
from stories import Run, story

KINDS = ("prometheus", "vmagent", "otelcol")
PROGRAMS = (*KINDS, "haproxy")
TENANTS = (*KINDS, "sites")
# Seconds from an alert's window to its page, which takes up to 17 in health.
PROMPT, IN_TIME, THREE_HORIZONS = 27, 150, 17 + 3 * 90
NOTICES, TOO_LONG = ("TidemarkSourceSilent", "TidemarkAlertsDelayed"), PROMPT + 300
AFTERWARDS = 17 + 2 * 90  # Once a fault is over, a sender has a horizon to try again, and one more to deliver.
# A page that a gap brings about may wait a horizon more. Such a gap began no later than the page's window.
# A gap may also be why a rate ends. Its page then stays firing until that is confirmed, and the next one follows it.
FOR_GAPS, RATES, CONFIRMED = ("Few", "Gone"), ("ZoneErrors", "Ratio"), PROMPT + 90


class World:
    def __init__(self, run: Run, nodes: int = 3, zones: str = ZONES, partitions: int = 32, program: str = BIN,
                 **settings: int) -> None:
        self.run, self.pods, self.mode = run, Pods(), ("http", "tcp")[run.seed % 2]
        grpc = ["--grpc-listen", ":4317"] * run.grpc
        self.c = run.cluster("--external-url", BALANCER, *grpc, tls=False, partitions=partitions, program=program)
        self.nodes = self.c.form(nodes, zones)
        self.balancer = balance(run, self.nodes, self.mode)
        self.crowd = Crowd(self.c, [BALANCER]) if run.crowded else None
        settings |= {} if run.confirms or program != BIN else {"confirm_seconds": 0}
        self.tenants = {name: Tenant(self.c, name, **settings) for name in TENANTS}
        self.senders = {kind: Sender(run, self.pods, self.tenants[kind], kind, ZONES) for kind in KINDS}
        for zone, kind in zip(ZONES, run.rng.sample(KINDS, len(KINDS)), strict=True):
            self.senders[zone] = Sender(run, self.pods, self.tenants["sites"], kind, zone)
        assert until(lambda: all(s.taken for s in self.senders.values()), 90), "a sender did not start"
        time.sleep(30)
        rules = [{"alert": name, "expr": expr, "for": f"{FOR}s"} for name, expr in real_judge.RULES.items()]
        self.first_window = now()
        for name in TENANTS:
            self.c.must("POST", RULES + "n", {"name": "g", "interval": f"{INTERVAL}s", "rules": rules}, tenant=name)
        self.made = now()
        behind = 25 + 90 * run.confirms  # Some pod has always ended lately, and Gone waits for that gap.
        assert until(lambda: self.has_evaluated(max(self.made + 20, now() - behind)), 200), "the rules did not start"
        time.sleep(run.rng.uniform(0, 15))
        self.began = now()
        self.arrivals: dict[tuple[str, str, float], float] = {}
        Load(self.c, run.seed).every("arrivals", 1.5, self.watch_arrivals)
        print(f"  {time.strftime('%T')} {self.mode} mode, and site c is {self.senders['c'].kind}", flush=True)

    def watch_arrivals(self, _: object) -> None:
        """Notes when each point of the pods that breach could first be read."""
        path = "/api/v1/query?" + urlencode({"query": 'load{pod=~".0-.*"}[1m]'})
        for name, tenant in self.tenants.items():
            answer = tenant.call(self.c.nodes[0], "GET", path, timeout=3)
            for series in answer.json()["data"]["result"] if answer.ok else []:
                for t, _ in series["values"]:
                    self.arrivals.setdefault((name, series["metric"]["pod"], t), answer.t1)

    def had_come(self, name: str, spell: Spell) -> bool:
        """Whether an alert is about one pod, whose points up to its window all came within the lateness."""
        taken = [t / 1000 for s in self.senders.values() if s.tenant.name == name
                 for series, t, _ in s.taken if series.startswith(f"load;pod={spell.pod};")]
        times = [self.arrivals.get((name, spell.pod, t), NEVER) for t in taken if self.began - 15 < t <= spell.first]
        return spell.rule == "Load" and max(times, default=0) < spell.first + 15

    def evaluated(self, name: str) -> float:
        group = ask(self.tenants[name], self.c.nodes[0], "rules")["data"]["groups"][0]
        return group["tidemark"].get("evaluated_through", 0)

    def has_evaluated(self, t: float) -> bool:
        time.sleep(2)
        return all(self.evaluated(name) > t for name in TENANTS)

    def breach(self) -> None:
        self.pods.breaches.append(now() + self.run.rng.uniform(INTERVAL, 15))

    def darken(self, node: Node) -> None:
        node.cut([HUB, BALANCER_IP, *(n for n in self.nodes if n is not node)])

    def lose(self, nodes: list[Node], dark: bool) -> None:
        for n in nodes:
            if dark:
                self.darken(n)
            n.stop()
        self.c.nodes = [n for n in self.nodes if n not in nodes]

    def revive(self, nodes: list[Node]) -> None:
        for n in nodes:
            n.cut([])
            n.start()
        self.c.nodes = self.nodes

    def lose_hosts(self) -> None:
        self.pods.dead["c"] = now()
        self.senders["c"].kill()

    def restart(self, node: Node, program: str = BIN) -> None:
        with self.run.fault(self.c, "restart", [node]):
            node.stop(signal.SIGTERM)
            node.program = program
            node.start()
        time.sleep(5)

    def command(self, *args: str) -> None:
        p = self.c.command(self.c.nodes[0], *args)
        self.run.claim("R18", p.returncode == 0, f"{args} succeeds {p.stderr[-200:]}")

    def pages(self, name: str, alert: str | None = None) -> list[Page]:
        return [p for p in recorded(self.run, "page")
                if p["to"] == "a" and p["labels"].get("tenant") == name and alert in (None, p["labels"]["alertname"])]

    def judge(self, limit: float = IN_TIME, own: float = PROMPT, doubted: Collection[str] = (),
              cut: Collection[str] = (), lagging: Collection[str] = ()) -> None:
        """Call as the fault ends. Pages are due within `limit`, or `own` if one pod's points are all they need.

        A tenant that is `doubted` may get a notice instead of the former, and those pages once the fault is over. One
        that is `cut` must get the notice. One that is `lagging` may wait without it.
        """
        run, mended = self.run, now()
        time.sleep(30)
        end = now()
        run.claim("R16", until(lambda: self.has_evaluated(end + 15), 330), "every group catches up")
        truths = {}
        for name, tenant in self.tenants.items():
            window = self.evaluated(name)
            first = window - (window - self.first_window) // INTERVAL * INTERVAL
            truths[name] = [s for s in real_judge.spells(tenant, self.c.nodes[0], first, end + 10) if s.first <= end]
            senders = [s for s in self.senders.values() if s.tenant is tenant]
            real_judge.check_points(run, tenant, self.c.nodes[0], senders, end)

        def all_told() -> bool:  # Spells that were held are replayed in turn.
            time.sleep(3)
            ended = {name: [p for p in self.pages(name) if real_judge.is_resolved(p)] for name in TENANTS}
            return all(s.last >= end - 60 or any(map(s.has, ended[name])) for name in TENANTS for s in truths[name])

        until(all_told, 200)
        time.sleep(10)
        for name, truth in truths.items():
            pages = self.pages(name)
            real_judge.check_truth(run, name, pages, truth, end)
            slowest: dict[str, int] = {}
            late = []
            for s in truth:
                paged = real_judge.paged_at(s, pages)
                run.claim("G11", paged < NEVER, f"{name}: {s} pages")
                alone = self.had_come(name, s)
                due = s.first + (own if alone else limit)
                if run.confirms and s.rule in FOR_GAPS:
                    due = max(due, s.first + CONFIRMED)
                if run.confirms and s.rule in RATES:
                    ends = [e.last + INTERVAL for e in truth if e.rule == s.rule and e.last < s.first]
                    due = max(due, max(ends, default=0) + CONFIRMED)
                named = not alone and name in {*doubted, *cut} and real_judge.named_at(s, pages) <= s.first + IN_TIME
                if named or name in lagging:
                    due = max(due, mended + AFTERWARDS)
                if s.first > self.began and paged < NEVER:
                    when = f"{s.rule} {s.pod} of second {s.first - self.began:.0f} took {paged - s.first:.0f} s"
                    late += [when] * (paged > due)
                    kind = "LateLoad" if s.rule == "Load" and not alone else s.rule
                    slowest[kind] = max(slowest.get(kind, 0), round(paged - s.first))
            run.claim("R16 R19", not late, f"{name} has no late page: {len(late)} {late[:6]}")
            others = {p["labels"]["alertname"]: round(p["t0"] - self.began) for p in reversed(pages)
                      if p["labels"]["alertname"] not in real_judge.RULES}
            first_notice = self.began + min(others.get(n, NEVER) for n in NOTICES)
            run.claim("R17", name in {*doubted, *cut, *lagging} or not others, f"{name} gets no notice {others}")
            untold = [s for s in truth if s.first + TOO_LONG < min(real_judge.paged_at(s, pages), first_notice)]
            run.claim("G13", not untold, f"{name} is told of every long wait {untold[:2]}")
            if name in cut:
                run.claim("R17", others.get("TidemarkSourceSilent", NEVER) <= IN_TIME, f"{name} has its notice in time")
            print(f"  {name}: {len(truth)} spells, slowest pages {slowest}, notices {others}", flush=True)
        if self.crowd:
            self.crowd.judge()


@story
def real_deploy(run: Run) -> None:
    """Nothing fails, and every pod is replaced twice."""
    w = World(run)
    for _ in range(2):
        w.pods.deploys.append(now() + INTERVAL)
        w.breach()
        time.sleep(90)
    w.judge(PROMPT)


@story
def real_node_killed(run: Run, dark: bool = False, deploy: bool = False) -> None:
    """One node is dead for three minutes. It is not a whole zone."""
    w = World(run, nodes=4, zones="abcc")
    with run.fault(w.c, "lose", w.nodes[3:]):
        w.lose(w.nodes[3:], dark)
        w.breach()
        w.pods.deploys += [now() + INTERVAL] * deploy
        time.sleep(180)
        w.revive(w.nodes[3:])
    w.judge(own=IN_TIME if deploy else PROMPT)


@story
def real_node_dark(run: Run) -> None:
    """The same, but its machine answers nothing."""
    real_node_killed(run, dark=True)


@story
def real_node_deploy(run: Run) -> None:
    """The same during a deploy. The new pods have no history, so their own alerts may wait too."""
    real_node_killed(run, dark=True, deploy=True)


@story
def real_zone_killed(run: Run, dark: bool = False) -> None:
    """A zone dies with its hosts and its site. After three minutes it is declared dead, and the site released."""
    w = World(run)
    w.lose(w.nodes[2:], dark)
    w.lose_hosts()
    w.breach()
    time.sleep(180)
    w.command("node", "dead", "--zone", "c")
    w.command("release", "--tenant", "sites")
    w.judge(doubted=TENANTS)


@story
def real_zone_dark(run: Run) -> None:
    """The same, but its machines answer nothing."""
    real_zone_killed(run, dark=True)


@story
def real_zone_split(run: Run) -> None:
    """A zone's node and site are cut off for --seconds."""
    w = World(run)
    with run.fault(w.c, "split", w.nodes[2:]):
        w.darken(w.nodes[2])
        w.senders["c"].cut([BALANCER_IP])
        w.breach()
        time.sleep(run.seconds)
        w.nodes[2].cut([])
        w.senders["c"].cut([])
    w.judge(doubted=TENANTS, cut=["sites"])


def cut_uplinks(w: World, seconds: float, kind: str = "") -> list[str]:
    kind = kind or w.run.rng.choice(KINDS)
    for name in (kind, "c"):
        w.senders[name].cut([BALANCER_IP])
    w.breach()
    time.sleep(seconds)
    for name in (kind, "c"):
        w.senders[name].cut([])
    return [kind, "sites"]


@story
def real_uplink(run: Run) -> None:
    """The uplinks of one tenant, and of another's site, are cut for --seconds."""
    w = World(run)
    w.judge(cut=cut_uplinks(w, run.seconds))


@story
def real_flapping(run: Run) -> None:
    """The same uplinks are cut again and again for twice --seconds, about a minute at a time."""
    w, kind = World(run), run.rng.choice(KINDS)
    while now() < w.began + 2 * run.seconds:
        cut_uplinks(w, run.rng.uniform(45, 75), kind)
        time.sleep(run.rng.uniform(20, 70))
    w.judge(lagging=[kind, "sites"])


@story
def real_storm(run: Run) -> None:
    """Nodes fail in turn for --seconds, and the same uplinks are cut at some moment of that."""
    w, kind = World(run), run.rng.choice(KINDS)
    run.faults = run.faults or ["kill", "restart", "wipe", "pause", "isolate", "kill-majority", "kill-all", "cut-link"]
    before = run.rng.uniform(0, run.seconds / 2)
    mended = together(lambda: (time.sleep(before), cut_uplinks(w, run.seconds - before, kind)))
    run.storm(w.c, run.seconds)
    mended()
    w.judge(THREE_HORIZONS, THREE_HORIZONS, lagging=TENANTS)


@story
def real_rolling(run: Run) -> None:
    """Every node is restarted twice, and one is then paused for 5 s."""
    w = World(run)
    for _ in range(2):
        w.breach()
        for n in w.nodes:
            w.restart(n)
        time.sleep(40)
    w.breach()
    w.nodes[2].pause()
    time.sleep(5)
    w.nodes[2].resume()
    time.sleep(45)
    w.judge(PROMPT)


@story
def real_lagging(run: Run) -> None:
    """One partition of 512 stops for 90 s. It needs a program that was built with TAGS=faults."""
    w = World(run, partitions=512)
    held = {name: w.c.must("GET", "/admin/tenants/" + name).json()["partition_ids"] for name in TENANTS}
    partition = run.rng.choice(held[run.rng.choice(TENANTS)])
    w.c.must("POST", "/admin/faults", {"stall_partition": partition, "seconds": 90})
    w.breach()
    time.sleep(90)
    w.judge(PROMPT, lagging=[name for name in TENANTS if partition in held[name]])
    run.claim("R17", not any(w.pages(name, "TidemarkSourceSilent") for name in TENANTS), "nobody gets a notice")


@story
def real_two_of_five(run: Run) -> None:
    """Two nodes of five lose power for four minutes, and a third of the hosts for good."""
    w = World(run, nodes=5, zones="")
    ids, partitions = w.c.ids(), w.c.must("GET", "/admin/partitions").json()
    held = {name: w.c.must("GET", "/admin/tenants/" + name).json()["partition_ids"] for name in TENANTS}

    def stopped(nodes: tuple[Node, ...]) -> list[str]:
        lost = {ids[n] for n in nodes}
        return [name for name in TENANTS if any(lost <= set(partitions[p]["replicas"]) for p in held[name])]

    victims = min(itertools.combinations(w.nodes, 2), key=lambda nodes: abs(len(stopped(nodes)) - 1))
    assert len(stopped(victims)) < len(TENANTS), "no tenant keeps its majorities"
    print(f"  without a majority: {stopped(victims)}", flush=True)
    with run.fault(w.c, "power", victims, majority=True):
        w.lose(list(victims), dark=True)
        w.lose_hosts()
        w.breach()
        time.sleep(240)
        w.revive(list(victims))
    told = until(lambda: w.pages("sites", "TidemarkSourceSilent") or time.sleep(2), IN_TIME)
    run.claim("R17", told, "the dead site is named once its tenant has its majorities")
    w.command("release", "--tenant", "sites", w.senders["c"].source)
    w.judge(doubted=TENANTS, lagging=stopped(victims))


@story
def real_url_unreached(run: Run) -> None:
    """A node cannot reach --external-url for five minutes, though senders reach it."""
    w = World(run)
    w.nodes[2].cut([BALANCER_IP])
    w.breach()
    time.sleep(300)
    w.judge(THREE_HORIZONS)


@story
def real_balancer_down(run: Run) -> None:
    """The load balancer is dead for a minute."""
    w = World(run)
    w.balancer.kill()
    w.breach()
    time.sleep(60)
    w.balancer = balance(run, w.nodes, w.mode)
    w.judge(lagging=TENANTS)


@story
def real_most_die(run: Run) -> None:
    """The senders of three tenants of four die for good. Those tenants release them after five minutes."""
    w = World(run)
    for kind in KINDS:
        w.senders[kind].kill()
    w.breach()
    time.sleep(300)
    for kind in KINDS:
        w.command("release", "--tenant", kind)
    w.judge(THREE_HORIZONS, cut=KINDS)


@story
def real_token(run: Run) -> None:
    """Two tokens expire. vmagent keeps its points and gets a new one. Prometheus drops them, and its is deleted."""
    w = World(run)
    tokens = {kind: w.c.token(kind, expires_in="20s") for kind in ("prometheus", "vmagent")}
    for kind, token in tokens.items():
        w.senders[kind].give(token["token"])
    w.senders["prometheus"].drops_from = now()
    time.sleep(20)
    w.began = now()
    w.breach()
    time.sleep(180)
    for kind, token in tokens.items():
        told = str([p["notes"] for p in w.pages(kind, "TidemarkSourceSilent")])
        run.claim("R17", token["id"] in told, f"{kind}'s notice names the token {token['id']}: {told[:300]}")
    w.senders["vmagent"].give(w.tenants["vmagent"].token)
    w.c.must("DELETE", "/admin/tokens/" + tokens["prometheus"]["id"])
    w.judge(cut=list(tokens))


@story
def real_patience(run: Run) -> None:
    """One tenant's sender and another's site die for good, and nobody does anything. Patience is three minutes."""
    w, kind = World(run, patience_seconds=180), run.rng.choice(KINDS)
    for name in (kind, "c"):
        w.senders[name].kill()
    w.breach()
    time.sleep(180)
    w.judge(cut=[kind, "sites"])
    for name in (kind, "sites"):
        dead = [p for p in w.pages(name, "Gone") if p["labels"]["pod"].startswith("c0")]
        run.claim("R18", dead and dead[0]["t0"] > w.began + 170, f"{name}'s dead pod is awaited for its patience")
        run.claim("R18", dead and "tidemark_given_up" in dead[0]["notes"], f"{name}'s page says that it was given up")


@story
def real_surge(run: Run) -> None:
    """A neighbour mints 300,000 series in a minute."""
    w = World(run)
    neighbour = Tenant(w.c, "neighbour")
    w.breach()
    for i in range(60):
        lines = "\n".join(f"minted,request=r{i}-{k} x=1" for k in range(5000))
        neighbour.call(run.rng.choice(w.nodes), "POST", "/api/v2/write", lines)
        time.sleep(max(0, w.began + i + 1 - now()))
    w.judge(PROMPT)


@story
def real_upgrade(run: Run) -> None:
    """The upgrade from TIDEMARK_OLD_BIN, with one rollback. Uplinks are cut soon after it is finalized."""
    assert OLD_BIN, "set TIDEMARK_OLD_BIN to the program of the last release, f5a61808"
    old = os.path.abspath(OLD_BIN)
    w = World(run, program=old)
    a, b, c = run.rng.sample(w.nodes, 3)
    w.breach()
    for n, program in ((a, BIN), (b, BIN), (a, old), (c, BIN), (a, BIN)):
        w.restart(n, program)
    assert until(lambda: w.c.must("GET", "/admin/upgrade").json()["stage"] == "unfinalized", 60)
    w.command("upgrade", "finalize")
    time.sleep(run.rng.uniform(10, 60))
    w.began = now()
    w.judge(own=IN_TIME, cut=cut_uplinks(w, 150))
