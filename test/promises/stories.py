"""How a story is played, and the stories that draw their faults from the seed. The fixed ones are in the files named *_stories.py."""
import contextlib, json, os, random, re, shutil, signal, threading, time
from cluster import ADMIN, BIN, OLD_BIN, Cluster, Receiver, now, until
from crowd import Crowd
from load import Load, Tenant

STORIES = {}
QUICK = dict(lateness_seconds=5, retry_horizon_seconds=30)


def story(f):
    STORIES[f.__name__.replace("_", "-")] = f
    return f


class Run:
    def __init__(self, folder, record, seed, seconds, faults=None):
        self.dir, self.record, self.seed, self.seconds, self.faults = folder, record, seed, seconds, faults
        self.rng, self.receiver, self.backups = random.Random(seed), Receiver(record), []
        self.crowded, self.crowd, self.confirms, self.grpc = False, None, True, False

    def cluster(self, *flags, name="cluster", partitions=32, **more):
        url = self.receiver.url
        return Cluster(f"{self.dir}/{name}", self.record, ["--partitions", str(partitions), "--alertmanager", f"{url}/a,{url}/b", *flags], **more)

    def claim(self, promise, ok, what):
        self.record.add("claim", promise=promise, ok=bool(ok), what=what)

    @contextlib.contextmanager
    def fault(self, c, name, nodes, majority=False, frozen=False):
        """Lasts until every node is ready again."""
        t0 = now()
        print(f"  {time.strftime('%T')} {name} {' '.join(n.name for n in nodes)}", flush=True)
        try:
            yield
            ready = c.settle(180)
            self.claim("G18 O13", ready, f"the nodes are ready within 3 minutes of {name}")
        finally:
            self.record.add("fault", name=name, nodes=[n.name for n in nodes], majority=majority, frozen=frozen, t0=t0, t1=now())

    def strike(self, c, kind):
        rng, storage = self.rng, c.having("storage")
        n, m = rng.sample(c.nodes, 2)
        most, seconds = rng.sample(storage, len(storage) // 2 + 1), rng.choice([1, 3, 6, 12, 20])
        if kind in ("kill", "restart", "wipe", "kill-majority", "kill-all"):
            nodes = {"kill-majority": most, "kill-all": c.nodes}.get(kind, [n])
            with self.fault(c, kind, nodes, majority=len(nodes) > 1):
                for x in nodes:
                    x.stop(signal.SIGTERM if kind == "restart" else signal.SIGKILL)
                if kind == "wipe":
                    n.wipe()
                time.sleep(seconds)
                for x in nodes:
                    x.start()
        elif kind == "old-disk":
            with self.fault(c, kind, [n], frozen=True):
                n.stop()
                shutil.copytree(n.data, n.data + ".old")
                n.start()
                c.settle()
                time.sleep(seconds)
                n.stop()
                n.wipe()
                os.rename(n.data + ".old", n.data)
                n.start()
        elif kind == "swap":  # Two nodes return at each other's addresses.
            n, m = rng.sample(storage, 2)
            with self.fault(c, kind, [n, m], majority=True):
                n.stop(), m.stop()
                n.data, m.data = m.data, n.data
                n.start(), m.start()
        elif kind in ("pause", "pause-majority"):
            nodes = [n] if kind == "pause" else most
            with self.fault(c, kind, nodes, majority=len(nodes) > 1, frozen=True):
                [x.pause() for x in nodes]
                time.sleep(seconds)
                [x.resume() for x in nodes]
        elif kind in ("isolate", "cut-link", "shatter", "restart-isolated"):
            nodes = c.nodes if kind == "shatter" else [n]
            with self.fault(c, kind, [n, m] if kind == "cut-link" else nodes, majority=kind == "shatter"):
                for x in nodes:  # A node that is being removed is no longer among c.nodes, but would still relay.
                    x.cut([m] if kind == "cut-link" else [y for y in c.made if y is not x])
                if kind == "restart-isolated":
                    n.stop()
                    n.start()
                time.sleep(seconds + 3)
                if kind != "cut-link" and seconds >= 12:
                    self.claim("G9", not n.ready(), f"a node is not ready {seconds + 3} s after {kind}")
                [x.cut([]) for x in nodes]
        elif kind == "receiver-down":
            self.receiver.down = {rng.choice(["a", "b", "hook"])}
            with self.fault(c, kind, []):
                time.sleep(seconds)
            self.receiver.down = set()
        elif kind == "stuck-sender":
            for name in ("watched", "paged"):
                self.last_load.stuck[name, f"h{rng.randrange(6)}"] = now() + seconds * 2.5
            time.sleep(seconds)
        elif kind == "rotate":  # No fault is recorded, so nothing is excused.
            old, new = open(c.dir + "/secrets").read().strip(), f"{rng.getrandbits(256):064x}"
            c.certify()
            for lines in ([old, new], [new, old], [new]):
                c.secrets(*lines)
                [x.process.send_signal(signal.SIGHUP) for x in c.nodes]
                time.sleep(2)
            self.claim("A6", c.settle(1), "the nodes are ready after a change of secret and certificate")
        elif kind == "reshard":
            name = rng.choice([t.name for t in self.last_load.tenants[:2] + self.last_load.watched])
            size = c.must("GET", "/admin/tenants/" + name).json()["partitions"]
            threading.Timer(rng.uniform(0, 8), n.call, ["PUT", "/admin/tenants/" + name, {"partitions": min(32, size + 4)}]).start()

    def storm(self, c, seconds):
        kinds = self.faults or ("kill kill restart wipe old-disk kill-majority kill-all pause pause pause-majority isolate isolate isolate "
                                "cut-link shatter restart-isolated receiver-down rotate reshard stuck-sender").split()
        end, deck = now() + seconds, []
        while now() < end:
            deck = deck or self.rng.sample(kinds, len(kinds))
            self.strike(c, deck.pop())
            time.sleep(self.rng.choice([0, 2, 5, 14]))

    def load(self, c, lives=True, alerts=True):
        load = self.last_load = Load(c, self.seed)
        if self.crowded:
            self.crowd = Crowd(c, [n.url for n in c.having("intake")])
        load.tenants = [Tenant(c, "points", **QUICK), Tenant(c, "items"), Tenant(c, "reject", max_series=30, over_series_limit="reject"), Tenant(c, "retry", max_series=30)]
        load.points(load.tenants[0])
        load.items(load.tenants[1])
        load.capped(load.tenants[2], 30)
        load.capped(load.tenants[3], 30)
        load.tokens("tokens")
        load.epochs(Tenant(c, "epochs"))
        load.watched = [Tenant(c, "watched", **QUICK), Tenant(c, "paged", receivers_may_be_private=True, **QUICK)] if alerts else []
        if alerts:
            load.pager(load.watched[1], self.receiver.url)
            load.alerts(load.watched[0], ["a", "b"])
            load.alerts(load.watched[1], ["hook"])
        for name in ("life", "twin") if lives else ():
            load.lives(name)
        return load

    def back_up(self, c, load):
        def step(rng):
            name, only = f"b{next(load.serial)}", rng.choice([None, None, None, "items", "points"])
            earlier = [b["name"] for b in self.backups if not b["only"]][-1:] if not only and rng.random() < 0.7 else []
            t0 = now()
            p = c.command(rng.choice(c.nodes), "backup", f"{self.dir}/backups/{name}", *(["--tenant", only] if only else []), *(["--since", *earlier] if earlier else []))
            if p.returncode == 0:
                self.backups.append(dict(name=name, only=only, since=earlier, t0=t0, t1=now()))
        load.every("backup", 20, step)

    def restore(self, load, backup, *args):
        """Restores onto a single node of another shape, and reads everything as of the backup's time."""
        c = self.cluster(name="restored-" + backup["name"], partitions=12)
        c.flags = c.flags[:2]
        node, = c.form(1)
        for _ in range(2):
            p = c.command(node, "restore", *(args or ["--no-gap", f"{self.dir}/backups/{backup['name']}"]))
            self.claim("D16" + " D15" * bool(backup.get("since") or backup["only"]), p.returncode == 0, f"a restore succeeds, and can be repeated {p.stderr[-200:] * bool(p.returncode)}")
        if "--from-bucket" in args:
            c.accept_loss()  # A bucket lacks the unsealed points, so the answers are marked.
        names = {t["id"] for t in c.must("GET", "/admin/tenants").json()} - {"_default"}
        if backup["only"]:
            self.claim("D15", names == {backup["only"]}, "a backup of one tenant has no other")
        for t in load.tenants:
            if backup["only"] in (None, t.name):
                copy = Tenant(c, t.name, token=ADMIN, as_of=dict(t0=backup["t0"], t1=backup["t1"], restored=backup["name"]))
                copy.get_all(node) if t.name == "items" else copy.read_all(node)
        c.close()

    def finish(self, c, load):
        load.calm = end = now()

        def caught_up(t):
            a = c.having("query")[0].call("GET", "/api/v1/rules", tenant=t.name)
            return a.ok and all(g["tidemark"].get("evaluated_through", 0) > max(end + 35, now() - 20) for g in a.json()["data"]["groups"])

        def quiet():  # Late pages are replayed for as long as they fired.
            pages = [json.loads(line) for line in open(self.record.file.name) if line.startswith('{"kind":"page"') and line.endswith("\n")]
            first = {}
            for p in pages:
                first.setdefault(str([p["to"], p["labels"], p["starts"], p["state"] or p["ends"][:19] > time.strftime("%FT%T", time.gmtime(p["t0"] + 3600))]), p["t0"])
            return now() - max(first.values(), default=0) > 35 or time.sleep(3)
        if load.watched:
            until(lambda: all(map(caught_up, load.watched)) or time.sleep(2), 300)
            until(quiet, 200)
        for t in load.watched:
            load.outputs(t)
        load.stop()
        if self.crowd:
            self.crowd.judge()
        for node in c.having("query"):
            for t in load.tenants:
                t.get_all(node) if t.name == "items" else t.read_all(node)
        for n in c.nodes:
            self.claim("O13", n.process.poll() is None, "no node has exited")
            log = open(n.data + ".log").read()
            self.claim("O13", not re.search(r"^(panic|fatal error)|panicked", log, re.M), "no node has panicked")
            self.claim("A7", ADMIN not in log and not any(t.token in log for t in load.tenants), "no token is logged")
        for b in self.rng.sample(self.backups, min(10, len(self.backups))):
            self.restore(load, b)


@story
def storm(run, count=3):
    """Three nodes with tokens, TLS and a secret; every client; backups and restores."""
    c = run.cluster("--block-duration", "40s")
    c.form(count)
    load = run.load(c)
    run.back_up(c, load)
    run.storm(c, run.seconds)
    run.finish(c, load)


@story
def five(run):
    """The same on five nodes, where a partition and the catalog lose their majorities apart."""
    storm(run, 5)


@story
def roles(run):
    """Three storage nodes, two that take writes and two that take queries."""
    c = run.cluster("--block-duration", "40s", "--bucket", f"file://{run.dir}/bucket")
    os.mkdir(run.dir + "/bucket")
    nodes = [c.node(roles=r) for r in ["storage"] * 3 + ["intake"] * 2 + ["query"] * 2]
    for n in nodes:
        n.flags = ["--join", ",".join(m.peer for m in nodes[:3])]
        n.start()
    c.found(nodes)
    for n in nodes:
        write, read = n.call("POST", "/api/v2/write", "a b=1", tenant="roles"), n.call("GET", "/api/v1/query?query=a_b", tenant="roles")
        run.claim("O6", (write.status, read.status) == (204 if n.roles == "intake" else 503, 200 if n.roles == "query" else 503), "a node answers 503 to what it has no role for")
    load = run.load(c)
    run.back_up(c, load)
    run.storm(c, run.seconds)
    run.finish(c, load)


@story
def grow(run):
    """One node grows into five under load. The first is removed, another is drained and resumed, and a dead one is removed."""
    c = run.cluster("--block-duration", "40s")
    first, = c.form(1)
    load = run.load(c)
    run.back_up(c, load)
    time.sleep(20)
    with run.fault(c, "grow", [], majority=True):
        c.grow(1)
        until(c.nodes[1].ready, 60)
        time.sleep(run.rng.uniform(0, 4))
        first.stop()
        first.start()
        c.settle()
        c.join()
        run.claim("O1", c.replicated(), "a single node grows to three replicas")
    for n in c.nodes:
        n.flags = ["--join", ",".join(m.peer for m in c.nodes)]
    run.claim("O2", c.command(c.nodes[1], "node", "remove", first.url).returncode != 0, "a removal that leaves too few nodes is refused")
    run.storm(c, run.seconds / 4)
    c.join(), c.join()
    for n in c.nodes:
        n.flags = ["--join", ",".join(m.peer for m in c.nodes)]
    for victim, dead in ((first, False), (run.rng.choice(c.nodes[1:]), True)):
        ids, c.nodes = c.ids(), [n for n in c.nodes if n is not victim]
        with run.fault(c, "remove", [victim], majority=dead):
            time.sleep(2)
            if dead:
                victim.stop()
            c.must("DELETE", "/admin/nodes/" + ids[victim])
            time.sleep(run.rng.uniform(0, 2))
            run.strike(c, run.rng.choice(["kill", "pause", "isolate"]))
            gone = lambda: ids[victim] not in c.must("GET", "/admin/nodes").text
            run.claim("O2", until(gone, 240) and c.replicated(), "a node that is removed is forgotten")
            victim.stop()
        if not dead:
            drained = run.rng.choice(c.nodes)
            c.must("POST", f"/admin/nodes/{ids[drained]}/drain")
            run.strike(c, run.rng.choice(["kill", "pause", "isolate"]))
            c.must("POST", f"/admin/nodes/{ids[drained]}/resume")
            c.replicated()
    run.storm(c, run.seconds / 4)
    run.finish(c, load)


@story
def recover(run, count=3):
    """Two nodes of three are lost under load. The last is recovered, two join it, and faults go on."""
    c = run.cluster("--block-duration", "40s")
    c.form(count)
    load = run.load(c, lives=False)
    run.storm(c, run.seconds / 4)
    time.sleep(15)
    ids, lost = c.ids(), run.rng.sample(c.nodes, 2)
    with run.fault(c, "recover", c.nodes, majority=True):
        t0, c.nodes = now(), [n for n in c.nodes if n not in lost]
        [n.stop() for n in lost]
        time.sleep(3)
        [n.stop() for n in c.nodes]
        run.record.add("loss", t0=t0 - 1, t1=t0 + 1)
        reports = c.reports()
        for n in c.nodes:
            args = ["recover", "--data", n.data, "--lost", ",".join(ids[x] for x in lost), *reports]
            run.claim("D18", "Nothing has been changed" in c.command(n, *args).stdout, "recover only reports without --accept-loss")
            run.claim("D18", c.command(n, *args, "--accept-loss").returncode == 0, "recover succeeds")
        [n.start() for n in c.nodes]
        c.settle()
        c.confirm_tokens()
        c.accept_loss()
        c.join(), c.join()
        run.claim("D18", c.replicated(), "replicas are rebuilt after a recovery")
    for n in c.nodes:
        n.flags = ["--join", ",".join(m.peer for m in c.nodes)]
    run.storm(c, run.seconds / 3)
    run.finish(c, load)


@story
def recover_five(run):
    """The same with two nodes of five, so that only some partitions lose their majority."""
    recover(run, 5)


@story
def upgrade(run, count=3):
    """Nodes go from TIDEMARK_OLD_BIN to the new program, back and forth, between faults. The upgrade is finalized as a node fails."""
    assert OLD_BIN, "set TIDEMARK_OLD_BIN to the program of the last release, f5a61808"
    old = os.path.abspath(OLD_BIN)
    c = run.cluster("--block-duration", "40s", program=old)
    c.form(count)
    state = lambda: c.must("GET", "/admin/upgrade").json()
    load, first = run.load(c), state()["cluster_version"]
    a, b, *rest = run.rng.sample(c.nodes, count)
    for n, program in ((a, BIN), (b, BIN), (a, old), *((n, BIN) for n in rest), (a, BIN)):
        with run.fault(c, "replace", [n]):
            n.stop(run.rng.choice([signal.SIGTERM, signal.SIGKILL]))
            n.program = program
            n.start()
        run.storm(c, run.seconds / 10)
    assert until(lambda: state()["stage"] == "unfinalized", 60), f"there is nothing to finalize: {state()}"
    finalize = lambda: run.rng.choice(c.nodes).call("POST", "/admin/upgrade/finalize").ok
    run.claim("O12", until(finalize, 60), "an upgrade can be finalized once all nodes run the new program")
    run.strike(c, run.rng.choice(["kill", "kill-majority", "kill-all", "isolate"]))
    run.claim("O12", until(lambda: state()["stage"] == "finalized" and state()["cluster_version"] > first, 120), "a finalization ends by itself after a fault")
    run.storm(c, run.seconds / 4)
    run.finish(c, load)


@story
def upgrade_five(run):
    """The same on five nodes, of which some hold no replica of a tenant."""
    upgrade(run, 5)
