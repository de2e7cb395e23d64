"""A standby in a second region: following, a promotion after a disaster, and the way back."""

import os
import random
import time
from pathlib import Path

from cluster import Cluster, now, until
from load import RULES, Load, Tenant, key
from narrow_stories import FAULTS, HOSTS, STEADY, Shop, insist, ready_node
from steps import ms, recorded
from stories import Run, story

WAIT = 90  # A promoted tenant's rules wait for its senders for a retry horizon.


def two_regions(run: Run) -> tuple[Cluster, Cluster]:
    """They differ in nodes and partitions, and each trusts the other's certificates."""
    Cluster.narrow = True
    first = run.cluster("--block-duration", "40s", name="first")
    second = run.cluster("--block-duration", "40s", name="second", partitions=12)
    authorities = Path(run.dir, "authorities.pem")
    authorities.write_text("".join(Path(c.dir, "ca.pem").read_text() for c in (first, second)))
    os.environ["SSL_CERT_FILE"] = str(authorities)
    first.form(4)
    second.form(3)
    return first, second


def follow(standby: Cluster, source: Cluster) -> None:
    token = source.must("POST", "/admin/tokens", {"name": "standby", "scopes": ["admin"]}).json()["token"]
    p = standby.command(standby.nodes[0], "follow", "--from", source.nodes[0].url, "--from-token", token)
    assert p.returncode == 0, p.stderr


def catch_up(run: Run, standby: Cluster, names: set[str]) -> None:
    t = now()

    def copied() -> bool:
        tenants = standby.must("GET", "/admin/standby").json()["tenants"]
        return names <= {x["tenant"] for x in tenants if x["as_of"] > t}

    run.claim("F3", until(copied, 120), "a standby catches up by itself")


def watch_standby(load: Load, standby: Cluster, shops: list[Shop]) -> None:
    """The judge holds a standby's complete answers to all that the other cluster has acknowledged."""
    copies = [Tenant(standby, s.tenant.name, token=s.tenant.token, as_of={"standby": True}) for s in shops]
    watermarks: dict[str, float] = {}

    def read(rng: random.Random) -> None:
        copy, match = rng.choice(copies), {"__name__": rng.choice(["sig_x", "spent_total"])}
        end = rng.choice([ms(), *(int(watermarks.get(copy.name, now()) + d) * 1000 for d in (-4, 0, 0, 2))])
        seen = copy.read(rng.choice(standby.nodes), "points", match, end - 30_000, end, rng.random() < 0.3)
        watermarks[copy.name] = seen.get("watermark") or watermarks.get(copy.name, now())

    load.every("standby reader", 0.2, read)


def refuses(c: Cluster, tenant: Tenant) -> bool:
    write = tenant.call(ready_node(c), "POST", "/api/v2/write", "probe x=1")
    edit = tenant.call(ready_node(c), "PUT", "/api/v1/dashboards/probe", {"title": "probe", "rows": []})
    return (write.status, edit.status) == (503, 503)


def promote(run: Run, c: Cluster, load: Load, tenants: list[Tenant]) -> float:
    """All senders move together, as regions.md asks."""
    p = c.command(c.nodes[0], "promote")
    run.claim("F4", p.returncode == 0, "a promotion succeeds" + p.stderr[-300:] * bool(p.returncode))
    load.cluster = c
    for tenant in tenants:
        tenant.cluster = c
    return now()


def end_gap(run: Run, new: Cluster, old: Cluster, shops: list[Shop]) -> None:
    def filled() -> bool:
        reads = [s.tenant.read(n, "points", {"__name__": "sig_x"}, ms() - 1800_000, ms())
                 for s in shops for n in new.nodes]
        return all(r.get("complete") for r in reads) or time.sleep(2)

    run.claim("F5", until(filled, 240), "the gap ends by itself once the old cluster is back")
    run.claim("F5", all(refuses(old, s.tenant) for s in shops), "the old cluster has yielded")


def check_marked_records(run: Run, shop: Shop) -> None:
    for name, (_, want) in STEADY.items():
        a = insist(shop.tenant, "GET", f"/api/v1/query?query=shop:{name}[1h]").json()
        wrong = [(t, v) for r in a["data"]["result"] for t, v in r["values"] if abs(float(v) - want) > 0.01]
        bad = wrong and a["tidemark"]["complete"]
        run.claim("F5", not bad, "what was recorded from a gap is marked" + f": {name} {wrong[:4]}" * bool(bad))


def check_open_alert(run: Run, since: float) -> None:
    pages = [p for p in recorded(run, "page") if p["labels"]["alertname"] == "Always"]
    hook, outside = [p for p in pages if p["to"] == "hook"], [p for p in pages if p["to"] == "a"]
    once = hook and all(p["state"] == "firing" and p["t0"] < since for p in hook)
    run.claim("F4", once, "a pager does not page an open alert again" + f": {hook[-2:]}" * (not once))
    same = len({(p["labels"]["tenant"], p["starts"]) for p in outside}) == len({p["labels"]["tenant"] for p in outside})
    run.claim("F4", outside and same and outside[-1]["t0"] > now() - 100,
              "an open alert keeps its start, and is repeated")


@story
def standby(run: Run) -> None:
    """Two regions have faults. The first is cut off, and dies if the seed is even.
    The standby takes over, and hands back."""
    a, b = two_regions(run)
    load, edits, watch = Load(a, run.seed), Load(a, run.seed), Load(b, run.seed)
    shops = [Shop(run, load, f"shop{i}") for i in range(3)]
    points, items, paged = Tenant(a, "points"), Tenant(a, "items"), Tenant(a, "paged", receivers_may_be_private=True)
    edits.points(points)
    edits.items(items)
    edits.pager(paged, run.receiver.url)
    load.sender(paged, "h0", "remote", lambda s: [[key("sig_x", host="h0"), s * 1000, 1.0]], 0)
    tenants = [points, items, paged, *(s.tenant for s in shops)]
    names = {t.name for t in tenants}
    time.sleep(16)
    for shop in shops:
        shop.add_rules()
    for tenant in (paged, shops[0].tenant):
        group = {"name": "open", "interval": "5s", "rules": [{"alert": "Always", "expr": "vector(1)"}]}
        assert insist(tenant, "POST", RULES + "open", group).ok
    revoked = a.token("points")
    follow(b, a)
    catch_up(run, b, names)
    watch_standby(watch, b, shops)
    time.sleep(20)
    for turn, kind in enumerate(run.faults or run.rng.sample(FAULTS, 4)):
        if turn < 4:
            shops[1 + turn % 2].widen(HOSTS[turn])
        run.strike((a, b)[(turn + run.seed // 2) % 2], kind)
        time.sleep(5)
    edits.stop()
    a.must("DELETE", "/admin/tokens/" + revoked["id"])
    time.sleep(30)  # The breaches so far are paged.
    catch_up(run, b, names)
    run.claim("F2", all(refuses(b, t) for t in tenants), "a standby answers writes and edits with 503")

    cut = now()
    [n.cut(b.nodes) for n in a.nodes]
    time.sleep(20)  # No fault is recorded, since the first cluster owes everything without its standby.
    watch.stop()
    with run.fault(b, "promote", a.nodes + b.nodes, majority=True):
        [n.stop() for n in a.nodes if run.seed % 2 == 0]
        time.sleep(run.rng.uniform(0, 15))
        promoted = promote(run, b, load, tenants)
        use = b.nodes[0].call("GET", "/api/v1/labels", token=revoked["token"])
        run.claim("F3 A4", not use.ok, "a revoked token stays revoked")
        items.get_all(b.nodes[0])
        deletion = points.delete(b.nodes[0], {"__name__": "nothing_x"})
        run.claim("F5", deletion.status == 409, f"a deletion gets 409 while the gap lasts: {deletion.status}")
        for shop in shops:
            shop.breaches.append(("h4", int(now()) + 20))
        run.strike(b, run.rng.choice(FAULTS[:3]))
        time.sleep(max(0, promoted + 45 - now()))
        [n.cut([]) for n in a.nodes]
        [n.start() for n in a.nodes if not n.process]
        a.settle()
        end_gap(run, b, a, shops)
    time.sleep(max(0, promoted + WAIT + 20 - now()))
    hand_over(run, b, shops, points, promoted)
    for shop in shops:
        shop.check_records(shop.tenant, b.nodes[0], shop.ruled_from, cut - 30)

    follow(a, b)
    run.strike(a, run.rng.choice(FAULTS[:4]))
    catch_up(run, a, names)
    with run.fault(a, "promote", a.nodes + b.nodes, majority=True):
        promoted = promote(run, a, load, tenants)
        for shop in shops:
            shop.breaches.append(("h5", int(now()) + 2))
        end_gap(run, a, b, shops)
    time.sleep(max(0, promoted + WAIT + 20 - now()))
    hand_over(run, a, shops, points, promoted)
    items.get_all(a.nodes[0])
    check_open_alert(run, cut)
    load.stop()


def hand_over(run: Run, c: Cluster, shops: list[Shop], points: Tenant, promoted: float) -> None:
    """Judges a promoted cluster whose gap has ended, and accepts what its rules recorded from that."""
    end = now() + 15
    run.claim("F4", until(lambda: all(s.has_evaluated(end) for s in shops) or time.sleep(2), 300), "the rules go on")
    for shop in shops:
        check_marked_records(run, shop)
    c.accept_loss()
    for shop in shops:
        shop.check_pages()
        shop.check_answers(shop.tenant, c.nodes[0], int(shop.steady_from) + 1, end)
        shop.check_records(shop.tenant, c.nodes[0], promoted + WAIT + 20, end)
    for node in c.nodes:
        points.read_all(node)
