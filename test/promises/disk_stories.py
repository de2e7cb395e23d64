"""Nodes that join, leave, lose their disks, or are recovered."""
import glob, json, os, shutil, signal, struct, time
from cluster import ADMIN, now, until
from load import DAY, RULES, Load, Tenant, key
from steps import born, die, fill, holders, look, ms, sure, together
from stories import story


@story
def alone(run, forget=True):
    """A node that began alone, and has only --cluster-id and no --join, returns with an empty disk while the others are down."""
    c = run.cluster(auth=False, tls=False)
    first, = c.form(1)
    shop = Tenant(c, "shop")
    others = c.grow(2)
    assert c.settle() and c.replicated()
    if forget:
        first.flags = ["--cluster-id", c.id]
    fill(shop, first, "before")
    with run.fault(c, "wipe", [first], majority=True):
        [n.stop() for n in c.nodes]
        first.wipe()
        first.start()
        until(first.ready, 20)
        look(shop, first)
        shop.write(first, [[key("data_x", host="h0", mark="alone"), ms(), 1.0]])
        [n.start() for n in others]
        c.settle(nodes=others)
        run.claim("G18 O5", until(first.ready, 10) and time.sleep(10) is None and until(first.ready, 30), "the node rejoins by itself")
        c.nodes = others
    look(shop, others[0])


@story
def alone_joined(run):
    """The same for a node that has kept the --join without which it could not have grown."""
    alone(run, forget=False)


@story
def old_copy(run):
    """One node lags. Of the two that acknowledged, one returns with an old disk while the other is down."""
    c = run.cluster(partitions=8)
    lagging, restored, knowing = c.form(3)
    shop, other = Tenant(c, "shop"), Tenant(c, "other")
    fill(shop, lagging, "before"), fill(other, lagging, "first")
    with run.fault(c, "old-copy", c.nodes, majority=True):
        lagging.stop(), restored.stop()
        shutil.copytree(restored.data, restored.data + ".old")
        restored.start()
        fill(shop, knowing, "after")
        restored.stop(), knowing.stop()
        restored.wipe()
        os.rename(restored.data + ".old", restored.data)
        restored.start(), lagging.start()
        c.settle(30, [restored, lagging])
        look(shop, lagging)
        # The two may refuse this, since the node that is down may know more.
        if until(lambda: other.write(lagging, [[key("data_x", host="h0", mark="meanwhile"), ms(), 1.0]]).ok, 10):
            fill(other, lagging, "meanwhile")
        knowing.start()
    time.sleep(60)
    serial, answers, healed = iter(range(1000, 10**6)), [], ms()
    for i in range(3):  # Every node is well again, so these are owed without any excuse.
        for t, marks in ((shop, ("before", "after", "healed")), (other, ("first", "meanwhile"))):
            until(lambda: t.write(c.nodes[i], [[key("data_x", host=f"h{h}", mark=m), ms(), float(next(serial))] for h in range(8) for m in marks]).ok, 40)
    for n in c.nodes:
        answers.append(shop.read(n, "points", {}, ms() - DAY, healed))
        for t in (shop, other):
            seen = t.read(n, "points", {}, healed, ms()).get("data", ())
            theirs = {p[2] for line in open(run.record.file.name) if (w := json.loads(line))["kind"] == "write" and w["tenant"] != t.id for p in w["points"]}
            run.claim("A1", not [v for _, values in seen for _, v in values if v in theirs], "no series has a value that another tenant sent")
    run.claim("G7 G18", all(a.get("complete") for a in answers), "every partition works a minute after the last node's return")
    run.claim("G6 G18", all(a.get("data") == answers[0].get("data") for a in answers), "the nodes give the same answer a minute after the last one's return")


@story
def recover_behind(run):
    """A partition is recovered from a replica that missed a tenant's deletion, and the name is in use again."""
    c = run.cluster()
    c.form(5)
    old = born(c, "shop", 0, partitions=1)
    assert c.replicated()
    (*lost, left), others = holders(c, old)
    ids = c.ids()
    fill(old, left, "old")
    time.sleep(2)
    with run.fault(c, "recover", c.nodes, majority=True):
        left.stop(signal.SIGTERM)
        die(old, others[0])
        new = born(c, "shop", 1)
        time.sleep(12)
        [n.stop() for n in lost]
        c.nodes = [left, *others]
        for n in c.nodes:
            n.stop(signal.SIGTERM)
        c.recover([ids[x] for x in lost])
        [n.start() for n in c.nodes]
        c.confirm_tokens()
        c.accept_loss()
    time.sleep(20)
    look(new, left)


@story
def recover_stale(run):
    """Of four nodes, one is down until its replicas are rebuilt. Two more are lost, and both survivors are recovered."""
    c = run.cluster("--dead-after", "15s")
    c.form(3)
    *lost, stale = c.nodes
    current = c.join()
    for n in c.nodes:
        n.flags = ["--join", ",".join(m.peer for m in c.nodes)]
    shop, ids = Tenant(c, "shop", partitions=32), c.ids()
    wide = lambda node, mark: shop.write(node, [[key("data_x", host=f"h{i}", mark=mark), ms(), 1.0] for i in range(200)])
    assert c.replicated()
    sure(lambda: wide(current, "before"))
    with run.fault(c, "recover", c.nodes, majority=True):
        stale.stop()
        assert until(lambda: ids[stale] not in c.must("GET", "/admin/partitions").text, 180)
        time.sleep(10)
        sure(lambda: wide(current, "after"))
        fill(shop, current, "after")
        time.sleep(12)  # The node that is up has all of it.
        c.nodes = [current, stale]
        [n.stop() for n in (*lost, current)]
        c.recover([ids[x] for x in lost])
        [n.start() for n in c.nodes]
        c.confirm_tokens()
        c.accept_loss()
        c.settle(60)
        time.sleep(30)
        for n in c.nodes:
            wide(n, n.name)
        time.sleep(5)
        for n in c.nodes:
            look(shop, n)
        c.join()
        time.sleep(40)
    for n in c.nodes:
        look(shop, n)


@story
def recover_choice(run):
    """Three of five nodes are lost. One survivor has been down for a moment, and the other has everything."""
    for turn in range(2):
        c = run.cluster(name=f"cluster{turn}")
        c.form(5)
        shop, ids = Tenant(c, f"shop{turn}"), c.ids()
        assert c.replicated()
        time.sleep(10)
        behind, current = sorted(c.nodes[:2], key=ids.get, reverse=bool(turn))
        with run.fault(c, "recover", c.nodes, majority=True):
            behind.stop(signal.SIGTERM)
            sure(lambda: shop.put(current, "rule/after", "after"))
            later = c.token(shop.name)
            sure(lambda: current.call("DELETE", "/admin/tokens/" + shop.issued["id"]))
            time.sleep(12)
            lost, c.nodes = c.nodes[2:], [current, behind]
            [n.stop() for n in (*lost, current)]
            c.recover([ids[x] for x in lost])
            [n.start() for n in c.nodes]
            c.confirm_tokens()
            c.accept_loss()
            time.sleep(25)
            c.must("POST", "/admin/tokens/confirm", {"ids": [later["id"]]})
            for n in c.nodes:
                run.claim("D18 G4", n.call("GET", RULES + "items/after", tenant=shop.name).ok, "a rule that a survivor had is kept")
                run.claim("D18 A4", shop.call(n, "GET", "/api/v1/status/tenant").status == 401, "a revocation that a survivor had is kept")
                run.claim("D18 A3", n.call("GET", "/api/v1/status/tenant", token=later["token"]).ok, "a token that a survivor had is kept")
            c.nodes = []
        c.close()


@story
def recover_reset(run):
    """backup.md's other procedures: an empty node at a lost one's address with two replicas, and --reset with a restore on top."""
    for replicas in (2, 1):
        c = run.cluster("--replicas", str(replicas), name=f"cluster{replicas}")
        left, lost = c.form(2)
        shop, ids = Tenant(c, f"shop{replicas}", partitions=32), c.ids()
        fill(shop, left, "before")
        assert c.command(left, "backup", f"{run.dir}/backup{replicas}").returncode == 0
        gone = [str(p["id"]) for p in c.must("GET", "/admin/partitions").json() if p["replicas"] == [ids[lost]]]
        with run.fault(c, "recover", c.nodes, majority=True):
            lost.stop(), lost.wipe(), lost.start()
            time.sleep(15)
            [look(shop, n) for n in c.nodes]
            [n.stop(signal.SIGTERM) for n in c.nodes]
            c.recover([ids[lost]], *["--reset", ",".join(gone)] * bool(gone))
            [n.start() for n in c.nodes]
            c.confirm_tokens()
            c.accept_loss()
        if gone:
            run.claim("D18", c.command(left, "restore", f"{run.dir}/backup{replicas}").returncode == 0, "a restore fills in what was reset")
            c.accept_loss()  # The restore has put back the earlier settings.
        fill(shop, lost, "after")
        [look(shop, n) for n in c.nodes]
        c.close()


@story
def recover_marks(run):
    """A recovery loses points. Answers are marked until that is accepted, through faults, and also in a cluster that is restored from a backup."""
    def judge_marks(c, tenant, marked, when):
        for n in c.nodes:
            for what in ("points", "series", "names"):
                read = lambda **more: tenant.read(n, what, {}, ms() - DAY, ms(), **more)
                if marked:
                    seen = read()
                    told = not seen.get("complete") and any("loss_accepted_until" in w for w in seen.get("warnings", ()))
                    run.claim("B10 G6 D18", told, f"an answer is marked for the loss {when}")
                    run.claim("G8", not read(strict=True), f"a query with partial_response=false fails {when}")
                else:
                    run.claim("G7 D18", until(lambda: read().get("complete"), 10), f"an answer is complete {when}")

    def keeps_marks(c, tenant, after):
        judge_marks(c, tenant, True, f"after {after}")
        for kind in ("wipe", "kill-all"):
            run.strike(c, kind)
            time.sleep(10)  # Until then an answer may be marked for the fault alone.
            judge_marks(c, tenant, True, f"after {after} and {kind}")

    c = run.cluster()
    left, *lost = c.form(3)
    load, shop, ids = Load(c, run.seed), Tenant(c, "shop"), c.ids()
    for host, protocol in enumerate(("remote", "lines", "otlp")):
        load.sender(shop, f"h{host}", protocol, lambda s, host=host: [[key("up_x", host=f"h{host}", i=i), s * 1000, 1.0] for i in range(20)])
    time.sleep(10)
    with run.fault(c, "recover", c.nodes, majority=True):
        t0 = now()
        left.stop()
        sure(lambda: shop.write(lost[0], [[key("lost_x"), ms(), 1.0]]))
        time.sleep(8)
        c.nodes = [left]
        [n.stop() for n in lost]
        run.record.add("loss", t0=t0 - 1, t1=now())
        c.recover([ids[n] for n in lost])
        left.start()
        c.settle()
        c.confirm_tokens()
        judge_marks(c, shop, True, "at the survivor")
        c.join(), c.join()
        run.claim("D18", c.replicated(), "replicas are rebuilt after a recovery")
        for n in c.nodes:
            n.flags = ["--join", ",".join(m.peer for m in c.nodes)]
        keeps_marks(c, shop, "a recovery")
        backups = []
        for name, flags in (("whole", []), ("one", ["--tenant", "shop"])):
            t0 = now()
            run.claim("D13", c.command(left, "backup", f"{run.dir}/{name}.backup", *flags).returncode == 0, "a backup follows a recovery")
            backups.append(dict(restored=name, t0=t0, t1=now()))
        c.accept_loss()
        judge_marks(c, shop, False, "once the loss is accepted")
    load.stop()
    c.close()
    for backup in backups:
        c = run.cluster(name=backup["restored"], partitions=12)
        c.form(3)
        run.claim("D16", c.command(c.nodes[0], "restore", c.dir + ".backup").returncode == 0, "a restore brings the marks")
        copy = Tenant(c, "shop", token=ADMIN, as_of=backup)
        keeps_marks(c, copy, "a restore")
        c.accept_loss()
        judge_marks(c, copy, False, "once the restored loss is accepted")
        c.close()


@story
def wipe_two(run):
    """Two nodes of three return empty, first while the third is up and then while it is down. No answer may be wrong."""
    for third_down in (False, True):
        c = run.cluster(name=f"cluster{third_down}", auth=False, tls=False)
        left, *wiped = c.form(3)
        shop = Tenant(c, f"shop{third_down}")
        fill(shop, left, "before")
        with run.fault(c, "wipe-two", c.nodes, majority=True):
            [n.stop() for n in wiped + [left] * third_down]
            [(n.wipe(), n.start()) for n in wiped]
            for i in range(4):
                time.sleep(4)
                together(*[lambda n=n: (look(shop, n), shop.write(n, [[key("data_x", host=n.name), ms(), 1.0]])) for n in c.nodes])()
                if third_down and i == 0:
                    left.start()
            c.nodes = []
        c.close()


@story
def zone_wiped(run):
    """The three founders, whose flags are left in place, are one zone of three. They all return with empty disks."""
    c = run.cluster(auth=False, tls=False)
    founders = [c.node("--zone", "a") for _ in range(3)]
    for n in founders:
        n.flags += ["--join", ",".join(m.peer for m in founders)]
        n.start()
    c.found(founders)
    c.flags += ["--cluster-id", c.id]
    others = [c.node("--zone", zone, *founders[0].flags[2:]) for zone in "bbcc"]
    [n.start() for n in others]
    c.nodes = founders + others
    assert c.settle()
    mine = {i for n, i in c.ids().items() if n in founders}
    assert until(lambda: all(len(mine & set(p["replicas"])) == 1 for p in c.must("GET", "/admin/partitions").json()), 180) and c.replicated()
    shop = Tenant(c, "shop")
    fill(shop, others[0], "before")
    time.sleep(20)
    with run.fault(c, "wipe", founders):
        [(n.stop(), n.wipe()) for n in founders]
        time.sleep(run.rng.choice([3, 30]))
        [n.start() for n in founders]
        for i in range(10):
            time.sleep(2)
            look(shop, founders[i % 3])
            shop.write(founders[i % 3], [[key("data_x", host=f"h{i}", mark="later"), ms(), 1.0]])
        run.claim("G18 O3 O4", until(lambda: all(n.call("GET", "/admin/nodes").text.count('"up"') == 7 for n in c.nodes), 120), "the zone's nodes rejoin their cluster")
    for n in c.nodes:
        look(shop, n)


@story
def remove_race(run):
    """Two of four nodes are removed or drained at the same moment, at different nodes."""
    for turn, (method, tail) in enumerate([("DELETE", ""), ("POST", "/drain")] * 2):
        c = run.cluster(name=f"cluster{turn}")
        a, b, *leaving = c.form(4)
        ids, answers = c.ids(), []
        [n.call("GET", "/-/ready") for n in (a, b)]
        together(*[lambda at=at, n=n: answers.append(at.call(method, f"/admin/nodes/{ids[n]}{tail}")) for at, n in zip((a, b), leaving)])()
        run.claim("O2", sum(x.ok for x in answers) == 1, f"of two at once, one is refused: {method} {tail}")
        c.close()


@story
def removed_return(run):
    """Two of the first three nodes die in turn and are replaced. They return together, cut off from the rest."""
    c = run.cluster("--dead-after", "15s")
    a, b, left = c.form(3)
    shop = Tenant(c, "shop")
    fill(shop, a, "before")
    with run.fault(c, "outstay", [a, b], majority=True):
        for dead, how in ((a, "remove"), (b, run.rng.choice(["remove", "rebuild"]))):
            ids = c.ids()
            dead.stop()
            c.nodes = [n for n in c.nodes if n is not dead]
            c.join()
            if how == "remove":
                c.must("DELETE", "/admin/nodes/" + ids[dead])
            assert until(lambda: ids[dead] not in c.must("GET", "/admin/partitions").text, 180)
            time.sleep(10)
        fill(shop, left, "after")
        for n in (a, b):
            n.cut(c.nodes)
            n.start()
        for i in range(8):
            time.sleep(2 * (i > 0))
            together(*[lambda n=n: look(shop, n) for n in (a, b)], *[lambda n=n: shop.write(n, [[key("data_x", host=f"h{i}", mark=n.name), ms(), 1.0]]) for n in (a, b)])()
            if i == 3:
                a.cut([]), b.cut([])
    look(shop, left)


@story
def grow_wipe(run):
    """Two nodes join a single one at once, and one of them loses its disk in the first seconds."""
    for turn in range(6):
        c = run.cluster(name=f"cluster{turn}", partitions=512)
        first, = c.form(1)
        shop = Tenant(c, f"shop{turn}")
        fill(shop, first, "before")
        with run.fault(c, "wipe", [first], majority=True):
            new, delay = c.grow(2), run.rng.uniform(1, 8)
            time.sleep(delay)
            new[0].stop()
            new[0].wipe()
            new[0].start()
            healed = c.replicated(120)
            run.claim("G18 O1", healed, "three nodes heal after one has lost its disk" + f" {delay:.1f} s after joining" * (not healed))
            if not healed:
                print(" ", sum(not p["leader"] for p in first.call("GET", "/admin/partitions").json()), "partitions have no leader")
                c.nodes = []
        look(shop, first)
        c.close()
        if not healed:
            break


@story
def grow_pause(run):
    """A single node grows to three, and is paused the moment that it lists all as up."""
    for turn in range(6):
        c = run.cluster(name=f"cluster{turn}", tls=False)
        first, = c.form(1)
        asked, _ = c.grow(2)
        end = now() + 120
        while not (listed := first.call("GET", "/admin/nodes")).ok or [n["state"] for n in listed.json()] != ["up"] * 3:
            assert now() < end, "the cluster did not grow"
        others = [n["id"] for n in listed.json() if n["peer"] != first.peer]
        with run.fault(c, "pause", [first], frozen=True):
            first.pause()

            def led():
                a = asked.call("GET", "/admin/partitions")
                leaderless = [p["id"] for p in a.json() if p["leader"] not in others] if a.ok else None
                run.record.add("answer", leaderless=leaderless, **a.facts())
                return leaderless == []
            run.claim("G7 O1", until(led, 10), "three nodes that are up can spare the first")
            first.resume()
        c.close()


@story
def reroles(run):
    """Five nodes under load, of which one after another is restarted with other roles."""
    c = run.cluster("--block-duration", "40s")
    c.form(5)
    load, end = run.load(c, lives=False), now() + run.seconds
    while now() < end:
        n, roles = run.rng.choice(c.nodes[:2]), run.rng.choice(["storage", "intake", "query", "intake,query", "intake,storage,query"])
        with run.fault(c, "roles " + roles, [n]):
            n.stop(run.rng.choice([signal.SIGTERM, signal.SIGKILL]))
            n.roles = roles
            n.start()
            time.sleep(3)
            if n.process.poll() is not None:  # It may refuse.
                n.process, n.roles = None, "intake,storage,query"
                n.start()
        run.claim("O6", c.replicated(), "every partition has its replicas after a change of roles")
        time.sleep(run.rng.choice([2, 15]))
    run.finish(c, load)


def crc32c(seed, data):
    crc = seed ^ 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82f63b78 * (crc & 1)
    return crc ^ 0xffffffff


def garble(node, word):
    """Overwrites the batches of each write entry that has `word`, under a good checksum. See wal.md and partition.md in docs/formats."""
    found = 0
    for path in glob.glob(node.data + "/node/log/wal/*.wal"):
        data, base, batch = bytearray(open(path, "rb").read()), int(os.path.basename(path)[:16], 16), 0
        while data[batch:batch + 3] == b"TWL":
            record, batch = batch + 12, batch + 12 + struct.unpack_from("<I", data, batch + 4)[0]
            while record < min(batch, len(data)):
                body, end = record + 8, record + 8 + struct.unpack_from("<I", data, record)[0]
                for first, last in entries(data, body) if data[body] == 1 else ():
                    header = {b"\x01": 6, b"\x14": 7}.get(bytes(data[first + 1:first + 2]))  # Kind 20 also has a period, of one byte here.
                    if header and word in data[first:last]:
                        data[first + header:last], found = b"\xff" * (last - first - header), found + 1
                        struct.pack_into("<I", data, record + 4, crc32c(base + record, data[body:end]))
                record = end
        open(path, "wb").write(data)
    return found


def entries(data, body):
    """Gives where the data of each entry in a record of entries begins and ends."""
    at = body + 1

    def number():
        nonlocal at
        size = next(i for i in range(10) if data[at + i] < 128) + 1
        at += size
        return sum((b & 127) << 7 * i for i, b in enumerate(data[at - size:at]))
    for _ in range([number() for _ in range(7)][-1]):
        size = [number() for _ in range(3)][-1]
        at += size
        yield at - size, at


@story
def bad_entry(run):
    """A node returns with committed entries that it cannot apply, under good checksums. Each of the others then fails in turn."""
    c = run.cluster(partitions=8)
    spoiled, *others = c.form(3)
    load, shop = Load(c, run.seed), Tenant(c, "shop")
    load.points(shop)
    time.sleep(15)
    sure(lambda: shop.write(spoiled, [[key("data_x", host="h0", mark="garble-me"), ms(), 1.0]]))
    time.sleep(2)
    with run.fault(c, "bad-entry", c.nodes, majority=True):
        spoiled.stop()
        assert garble(spoiled, b"garble-me"), "the entry was not in the log"
        spoiled.start()
        run.claim("G20", until(lambda: "cannot apply a committed log entry" in open(spoiled.data + ".log").read(), 60), "a replica says that it cannot apply an entry")
        for n in [None, *others]:
            n and n.stop()
            for _ in range(4):
                time.sleep(3)
                for reader in set(c.nodes) - {n}:
                    seen = shop.read(reader, "points", {"mark": "garble-me"}, ms() - DAY, ms())
                    run.claim("G20", not seen.get("complete") or seen["data"], "no complete answer lacks the point of an entry that a replica cannot apply")
            n and n.start()
    time.sleep(15)
    load.stop()
    for n in c.nodes:
        shop.read_all(n)
