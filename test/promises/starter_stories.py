"""What a new team and a new cluster begin with: the starter pack, and a restore that senders are pointed at."""

import time

from cluster import Cluster, now, until
from judge import millis
from load import Load, Tenant, key
from narrow_stories import FAULTS, Shop, narrow_cluster
from steps import recorded
from stories import Run, story


@story
def starter(run: Run) -> None:
    """The starter pack watches hosts, of which one is stuck for over two minutes as nodes fail.
    Another dies, and is retired."""
    c = narrow_cluster(run, 3)
    load, team, deaths = Load(c, run.seed), Tenant(c, "team"), {}
    for host in (f"h{i}" for i in range(8)):

        def measure(s: int, host: str = host) -> list[list]:
            return [[key("node_load1", instance=host), s * 1000, 1.0]] * (s % 5 == 0 and s < deaths.get(host, s + 1))

        load.sender(team, host, "remote", measure, 0)

    def command(*args: str) -> None:
        p = c.command(c.nodes[0], *args, "--tenant", "team")
        assert p.returncode == 0, p.stderr

    def pages() -> list[dict]:
        return [p for p in recorded(run, "page") if p["labels"]["alertname"] == "HostDown"]

    command("starter", "install")
    time.sleep(45)
    load.stuck[team.id, "h1"] = mended = now() + 140
    run.faults = run.faults or FAULTS[:6]
    run.storm(c, 100)
    time.sleep(max(0, mended + 5 - now()))
    deaths["h0"] = now()
    paged = until(lambda: any(p["labels"]["instance"] == "h0" for p in pages()) or time.sleep(1), 180)
    run.claim("R26", paged, "a dead host pages within three minutes")
    print(f"  the page came after {now() - deaths['h0']:.0f} s", flush=True)
    command("hosts", "retire", "h0")
    resolved = until(lambda: any(millis(p["ends"]) < now() * 1000 for p in pages()) or time.sleep(1), 180)
    run.claim("R26", resolved, "retiring a host resolves its alert")
    false = {p["labels"]["instance"] for p in pages()} - {"h0"}
    run.claim("B1 R26", not false, f"no other host pages {false or ''}")
    load.stop()


def found_from(c: Cluster, backup: str) -> None:
    p = c.command(c.nodes[0], "init", "--from", backup, "--nodes", str(len(c.nodes)), "--wait", "2m")
    assert p.returncode == 0 and c.settle(), p.stderr


@story
def restore_live(run: Run) -> None:
    """A cluster is lost. Its senders are pointed at new nodes, which are founded from a backup,
    and fail during the restore."""
    old, backup = narrow_cluster(run, 3), run.dir + "/backup"
    load = Load(old, run.seed)
    shops = [Shop(run, load, f"shop{i}") for i in range(3)]
    revoked = old.token("shop0")
    old.must("DELETE", "/admin/tokens/" + revoked["id"])
    time.sleep(16)
    for shop in shops:
        shop.add_rules()
    shops[1].widen("h0")
    time.sleep(45)
    saved = now()
    assert old.command(old.nodes[0], "backup", backup).returncode == 0
    time.sleep(10)
    new = run.cluster("--block-duration", "40s", name="new", partitions=12)
    new.nodes = [new.node() for _ in range(4)]
    with run.fault(new, "restore", old.nodes + new.nodes, majority=True):
        [n.stop() for n in old.nodes]
        lost = now()
        run.record.add("loss", t0=saved - 1, t1=lost)
        for n in new.nodes:
            n.flags = ["--join", ",".join(m.peer for m in new.nodes)]
            n.start()
        found_from(new, backup)
        load.cluster = new
        for shop in shops:  # Their readers would be judged by what only the restore brings.
            shop.reads, shop.tenant.cluster = False, new
        read = shops[0].tenant.call(new.nodes[0], "GET", "/api/v1/labels")
        run.claim("D20 D22", read.status == 503, f"a restored token may not read until it is confirmed: {read.status}")
        victim = run.rng.choice(new.nodes[1:])
        victim.stop()
        restored = until(lambda: new.command(new.nodes[0], "restore", backup).returncode == 0, 120)
        run.claim("D16 D23", restored, "a restore loads everything")
        victim.start()
        new.confirm_tokens()
    back = now()
    for shop in shops:
        shop.reads = True
        shop.breaches.append(("h1", int(now()) + 110))
    write = new.nodes[0].call("POST", "/api/v2/write", "probe x=1", token=revoked["token"])
    run.claim("D22", not write.ok, "a revoked token stays revoked")
    run.strike(new, run.rng.choice(FAULTS[:4]))
    end = back + 135
    run.claim("D21", until(lambda: all(s.has_evaluated(end) for s in shops) or time.sleep(2), 400), "the rules go on")
    for shop in shops:
        shop.check_pages()
        run.claim("D21", not shop.pages("Wrong"), "the time since the backup pages nobody")
        shop.check_answers(shop.tenant, new.nodes[0], int(shop.steady_from) + 1, saved - 6)
        shop.check_answers(shop.tenant, new.nodes[0], int(lost) + 16, end)
        shop.check_records(shop.tenant, new.nodes[0], back + 12, end)
    load.stop()
