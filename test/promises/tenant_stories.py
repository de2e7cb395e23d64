"""Tenants, tokens and settings that change while a node has not heard of it."""
import json, re, signal, subprocess, time
from urllib.parse import urlencode
from cluster import ADMIN, BIN, HUB, now, until
from judge import millis
from load import DAY, RULES, Load, Tenant, encode, key
from steps import born, die, fill, holders, look, ms, sure, together
from stories import QUICK, story


@story
def overlap(run):
    """No faults. A tenant is deleted and made again while its senders go on."""
    c = run.cluster()
    c.form(3)
    load, lives = Load(c, run.seed), [born(c, "shop", 0)]
    for i in range(8):
        load.every(f"sender{i}", 0.02, lambda rng: lives[-1].write(load.any(rng), [[key("data_x", host=f"h{rng.randrange(9)}", mark=f"m{next(load.serial)}"), ms(), 1.0]]))
    for life in range(1, 11):
        die(lives[-1], c.nodes[0])
        if life % 2:
            time.sleep(3)
            run.claim("D4", c.nodes[0].call("GET", "/admin/tenants/shop").status == 404, "a deleted tenant stays gone")
        lives.append(born(c, "shop", life))
        time.sleep(2)
        lives[-1].read(c.nodes[0], "points", {}, ms() - DAY, ms())
    load.stop()


@story
def overlap_slow(run):
    """No faults. Requests have sent their headers when their tenant is deleted, and their bodies afterwards."""
    c = run.cluster()
    node = c.form(3)[0]
    for name, again in (("gone", False), ("reborn", True)):
        old, waiting = born(c, name, 0), []
        fill(old, node, "old")
        for method, path, body in [
                ("POST", "/api/v2/write?precision=ms", f"data,host=h0,mark=late x=1 {ms()}"),
                ("POST", RULES + "items", json.dumps({"name": "late", "rules": [{"alert": "A", "expr": "vector(1)", "labels": {"v": "late"}}]})),
                ("PUT", "/api/v1/dashboards/late", '{"title": "late"}'),
                ("POST", "/alertmanager/config", json.dumps({"alertmanager_config": "route: {receiver: <late>}\nreceivers: [{name: <late>}]\n"}))]:
            conn = node.connect(20)
            conn.request(method, path, body[:5], {"Content-Length": str(len(body)), "Authorization": "Bearer " + old.token})
            waiting.append((conn, path, body[5:]))
        die(old, node)
        new = again and born(c, name, 1)
        if new:
            fill(new, node, "new")
        for conn, path, rest in waiting:
            conn.send(rest.encode())
            status = conn.getresponse().status
            run.claim("D4 D6", status >= 400, f"{path} is refused once its tenant is deleted{' and made again' * again}: {status}")
        if new:
            for path in ("/api/v1/label/mark/values", RULES + "items", "/api/v1/dashboards", "/alertmanager/config"):
                run.claim("A1 D6", not re.search(r"\blate\b", new.call(node, "GET", path).text), f"the later tenant's {path} has nothing of the earlier")
        else:
            run.claim("D4", node.call("GET", "/admin/tenants/" + name).status == 404, "a deleted tenant stays gone")


@story
def revoked_lag(run):
    """One storage node at a time is paused. How long does a revoked token work at a node that has no fault?"""
    c = run.cluster()
    storage = c.form(3)
    doors = [c.join("intake,query") for _ in range(3)]
    Tenant(c, "shop")
    for n in storage:
        token = c.token("shop")
        works = lambda: [d.name for d in doors if d.call("GET", "/api/v1/labels", token=token["token"]).ok]
        assert until(lambda: len(works()) == 3, 20)
        with run.fault(c, "pause", [n], frozen=True):
            n.pause()
            sure(lambda: next(m for m in storage if m is not n).call("DELETE", "/admin/tokens/" + token["id"]))
            t0 = now()
            until(lambda: not works(), 90)
            print(f"  the token worked for {now() - t0:.1f} s more")
            run.claim("A4", now() - t0 < 10, f"a revocation reaches nodes with no fault within 10 s: {now() - t0:.0f} s")
            n.resume()


@story
def revoked_paused(run):
    """A node sleeps through a tenant's deletion and rebirth. The old tenant's clients call it before it wakes."""
    c = run.cluster(tls=False)
    a, b, n = c.form(3)
    for life in range(0, 6, 2):
        old = born(c, "shop", life)
        fill(old, n, f"old{life}")
        with run.fault(c, "pause", [n], frozen=True):
            n.pause()
            die(old, a)
            new = born(c, "shop", life + 1)
            fill(new, a, f"new{life}")
            t = ms()
            wait = together(lambda: old.write(n, [[key("data_x", host="h0", mark=f"late{life}"), t, 1.0]]),
                            lambda: old.read(n, "points", {}, t - DAY, t), lambda: old.get(n, "dashboard"), lambda: old.get(n, "silence"), lambda: old.get(n, "rule"),
                            lambda: old.delete(n, {"mark": f"new{life}", "host": "h1"}),
                            *[lambda item=item: old.put(n, item, f"late{life}") for item in ("dashboard/late", "rule/late", "silence/late", "pager/config")])
            time.sleep(1)
            n.resume()
            wait()
        look(new, a)
        new.get(a, "pager")
        die(new, a)


@story
def revoked_restart(run):
    """A node is down through a tenant's deletion and rebirth, and returns while the catalog has no majority."""
    c = run.cluster()
    c.form(5)
    old = born(c, "shop", 0, partitions=1)
    assert c.replicated()
    (a, b, n), others = holders(c, old)
    fill(old, n, "old")
    time.sleep(12)
    with run.fault(c, "catalog-down", c.nodes, majority=True):
        n.stop(signal.SIGTERM)
        die(old, a)
        new = born(c, "shop", 1)
        fill(new, a, "new")
        [x.stop() for x in [b, *others]]
        n.start()
        time.sleep(30)
        old.write(n, [[key("data_x", host="h0", mark="late"), ms(), 1.0]])
        old.put(n, "dashboard/late", "late")
        look(old, n)
        old.delete(n, {"mark": "new", "host": "h1"})
        [x.start() for x in [b, *others]]
    time.sleep(3)
    look(new, a)


@story
def revoked_replay(run):
    """A node has refused a revoked token. All are killed, and it starts first."""
    c = run.cluster()
    n = c.form(3)[0]
    shop = Tenant(c, "shop")
    fill(shop, n, "private")
    time.sleep(15)
    c.must("DELETE", "/admin/tokens/" + shop.issued["id"])
    assert until(lambda: shop.call(n, "GET", "/api/v1/labels").status == 401, 10)
    time.sleep(run.seed % 10)
    [x.stop() for x in c.nodes]
    n.start()
    time.sleep(15)
    run.claim("A4", "private" not in shop.call(n, "GET", "/api/v1/query?query=data_x").text, "a token that a node has refused stays refused after its restart")


@story
def stale_request(run):
    """Changes time out at a paused node, and are repeated at another. Later changes follow, and then the node wakes."""
    c = run.cluster(tls=False)
    a, b, n = c.form(3)
    for turn in range(4):
        shop, old = Tenant(c, f"shop{turn}"), born(c, f"team{turn}", 0)
        fill(shop, n, "first")
        calls = [("POST", '/api/v1/admin/tsdb/delete_series?match[]=data_x', None, shop.token), ("DELETE", "/admin/tenants/" + old.name, None, ADMIN),
                 ("DELETE", RULES + "items/first", None, shop.token), ("DELETE", "/api/v1/dashboards/first", None, shop.token)]
        with run.fault(c, "pause", [n], frozen=True):
            n.pause()
            together(*[lambda x=x: n.call(*x, timeout=3) for x in calls])()  # Each client hangs up. They are left out of the record, so they excuse nothing.
            sure(lambda: shop.delete(a, {"__name__": "data_x"}))
            for item in ("rule/first", "dashboard/first"):
                sure(lambda: shop.put(a, item, None))
                sure(lambda: shop.put(a, item, "again"))
            sure(lambda: shop.write(a, [[key("data_x", host=f"h{i}", mark="later"), ms(), 2.0] for i in range(8)]))
            die(old, a)
            new = born(c, old.name, 1)
            fill(new, a, f"new{turn}")
            n.resume()
            time.sleep(8)
        look(shop, a)
        run.claim("G2 D6", a.call("GET", "/admin/tenants/" + new.name).ok, "a deletion that its client had given up on spares the later tenant of the name")


@story
def stale_settings(run):
    """A retention is raised and history is sent, as moving-from-prometheus.md says, while a storage node is paused.
    The nodes that are asked have no fault."""
    c = run.cluster()
    storage = c.form(3)
    doors = [c.join("intake,query") for _ in range(3)]
    for n in storage:
        shop, well, t = Tenant(c, "shop-" + n.name), next(m for m in storage if m is not n), ms() - 30 * DAY
        for d in doors:
            sure(lambda: shop.write(d, [[key("data_x", host=f"h{i}"), ms(), 1.0] for i in range(8)]))
        with run.fault(c, "pause", [n], frozen=True):
            n.pause()
            sure(lambda: well.call("PUT", "/admin/tenants/" + shop.name, {"retention_days": 400}))
            sure(lambda: shop.write(well, [[key("data_x", host=f"h{i}"), t, 2.0] for i in range(8)], backfill=True))
            probe = lambda d: (shop.read(d, "points", {}, t - 1000, t + 1000), shop.write(d, [[key("more_x", host=d.name), t, 3.0]], backfill=True))
            together(*[lambda d=d: probe(d) for d in doors])()
            n.resume()
            probe(n)
        time.sleep(5)


@story
def stale_pager(run):
    """A pager is deleted and made again while a storage node is paused. Nodes with no fault are then sent silences and alerts."""
    c = run.cluster()
    storage = c.form(3)
    doors = [c.join("intake,query") for _ in range(4)]
    for turn, n in enumerate(storage * 2):
        shop, well, posted = Tenant(c, f"shop{turn}"), next(m for m in storage if m is not n), []
        fill(shop, well, "old")
        time.sleep(1)
        with run.fault(c, "pause", [n], frozen=True):
            n.pause()
            sure(lambda: shop.add("put", shop.call(well, "DELETE", "/alertmanager/config"), item="silence/old", value=None, etag=None))
            sure(lambda: shop.put(well, "pager/config", "new"))
            alert = lambda d: shop.call(d, "POST", "/alertmanager/api/v2/alerts", [{"labels": {"alertname": "From" + d.name}}]).ok and posted.append("From" + d.name)
            together(*[lambda d=d: shop.put(d, "silence/" + d.name, d.name) for d in doors], *[lambda d=d: alert(d) for d in doors])()
            n.resume()
        time.sleep(4)
        shop.get(well, "silence")
        listed = shop.call(well, "GET", "/alertmanager/api/v2/alerts").text
        for name in posted:
            run.claim("G4 P1", name in listed, "an alert that was acknowledged is listed")


@story
def stale_layout(run):
    """A node sleeps through a resharding, a new tenant and a rebirth. Reads and deletions wait for it to wake."""
    c = run.cluster(tls=False)
    a, _, n = c.form(3)
    for turn in range(3):
        wide, again = Tenant(c, f"wide{turn}", partitions=2), f"again{turn}"
        fill(wide, n, "before"), fill(Tenant(c, again), n, "before")
        c.must("DELETE", "/admin/tenants/" + again)
        time.sleep(2)
        with run.fault(c, "pause", [n], frozen=True):
            n.pause()
            sure(lambda: a.call("PUT", "/admin/tenants/" + wide.name, {"partitions": 16}))
            tenants = [wide, Tenant(c, f"new{turn}", token=ADMIN), Tenant(c, again, life="later" + again, token=ADMIN)]
            time.sleep(15)
            for t in tenants:
                fill(t, a, "kept"), fill(t, a, "doomed")
            end = ms()
            wait = together(*[f for t in tenants for f in (
                lambda t=t: t.delete(n, {"mark": "doomed"}), lambda t=t: t.put(n, "dashboard/doomed", None), lambda t=t: t.put(n, "rule/doomed", None),
                *[lambda t=t, what=what: t.read(n, what, {"mark": "kept"}, end - DAY, end, label="host") for what in ("points", "series", "names", "values")],
                *[lambda t=t, kind=kind: t.get(n, kind) for kind in ("dashboard", "rule", "silence", "pager")])])
            time.sleep(0.5)
            n.resume()
            wait()
        for t in tenants:
            look(t, a)


@story
def half_deleted(run):
    """A tenant is deleted while its partition has no majority; then the catalog is lost, and tenants go on."""
    c = run.cluster()
    c.form(5)
    old = born(c, "shop", 0, partitions=1)
    assert c.replicated()
    (*down, left), others = holders(c, old)
    fill(old, left, "old")
    with run.fault(c, "kill-majority", down, majority=True):
        [n.stop() for n in down]
        time.sleep(5)
        run.claim("D5", old.add("die", left.call("DELETE", "/admin/tenants/shop", timeout=60)).status == 503, "a deletion without a majority gets 503")
        for n in (left, *others):
            a = n.call("GET", "/api/v1/query?query=data_x", tenant="shop")
            run.claim("D5", not a.ok or not a.json()["data"]["result"], "the tenant is gone from answers")
            run.claim("D5", n.call("POST", "/api/v2/write", "a b=1", tenant="shop").status == 503, "its name gets 503")
        [n.stop() for n in (left, *others)]
        [n.start() for n in c.nodes]
    new = born(c, "shop", 1, partitions=1)
    look(new, left)
    fill(new, left, "new")
    (a, b, _), _ = holders(c, new)
    down = [n for n in c.nodes if n not in (a, b)]
    with run.fault(c, "catalog-down", down, majority=True):
        [n.stop() for n in down]
        b.stop()
        b.start()
        for n in (a, b):
            run.claim("O9", until(lambda: new.write(n, [[key("data_x", host="h0", mark="new"), ms(), 1.0]]).ok, 30), "writes go on without the catalog")
            run.claim("O9", new.read(n, "points", {}, ms() - DAY, ms()).get("complete"), "queries go on without the catalog")
            run.claim("O9", new.put(n, "rule/more", "more" + n.name).status == 503, "a change gets 503 without the catalog")
        [n.start() for n in down]
    look(new, a)


@story
def rebirth(run):
    """No faults. A tenant at its limits is deleted and made again, or deletes its series. Nothing of the old may count or show."""
    c = run.cluster("--block-duration", "20s")
    a, b, _ = c.form(3)
    series = lambda mark: [[key("data_x", host=f"h{i}", mark=mark), ms(), 1.0] for i in range(100)]
    for life in range(6):
        shop = born(c, "shop", life, max_series=100, over_series_limit="reject")
        t0 = now()
        sure(lambda: shop.write(c.nodes[life % 3], series(f"m{life}")))
        print(f"  the empty tenant's first write was taken after {now() - t0:.1f} s")
        time.sleep(life * 2)
        die(shop, a)
    for turn in range(3):
        shop = Tenant(c, f"tidy{turn}", max_series=100, over_series_limit="reject")
        shop.write(a, series("old"))
        time.sleep(turn * 4)
        shop.delete(a, {"mark": "old"})
        time.sleep(10)
        run.claim("D3", shop.write(b, series("new")).ok, "deleted series leave room within 10 s")
    old, t = born(c, "big", 0, max_stored_bytes=200_000), ms() // 60000 * 60000
    for h in range(20):
        old.write(a, [[key("big_x", host=f"h{h}"), t - 3600_000 + i * 1000, run.rng.random()] for i in range(3500)], backfill=True)
    sure(lambda: old.call(a, "POST", RULES + "n", {"name": "g", "interval": "1s", "rules": [{"alert": "Old", "expr": "vector(1)", "for": "1h"}]}))
    panel = "/api/v1/query_range?" + urlencode({"query": "sum(sum_over_time(big_x[1m]))", "start": t / 1000 - 3600, "end": t / 1000, "step": 60})
    until(lambda: old.write(a, [[key("small_x"), ms(), 1.0]]).text.startswith("max_stored"), 120)
    [old.call(b, "GET", panel) for _ in range(3)]
    die(old, a)
    t0, new = now(), born(c, "big", 1, max_stored_bytes=200_000)
    run.claim("D6 Q7", not new.call(b, "GET", panel).json()["data"]["result"], "a later tenant sees no cached panel")
    run.claim("D6 L5", until(lambda: new.write(b, [[key("new_x"), ms(), 1.0]]).ok, 10), "a later tenant is not full")
    sure(lambda: new.call(a, "POST", RULES + "n", {"name": "g", "interval": "1s", "rules": [{"alert": "Old", "expr": "vector(1)", "for": "1h"}]}))
    alerts = lambda: new.call(a, "GET", "/api/v1/alerts").json()["data"]["alerts"]
    run.claim("D6 R5", until(alerts, 150) and millis(alerts()[0]["activeAt"]) > t0 * 1000, "a later tenant's alert begins afresh")
    run.claim("D6", "big_x" not in new.call(b, "GET", "/api/v1/status/tsdb").text + new.call(b, "GET", "/api/v1/label/__name__/values").text, "a later tenant lists no old metric")
    used = next(u for u in c.must("GET", "/admin/usage").json() if u["tenant"] == "big")
    run.claim("D4 L7", used["points"] < 10 and used["stored_bytes"] < 100_000, f"a later tenant's usage starts from nothing: {used}")


@story
def guards(run):
    """Every route with no token, a wrong scope and a wrong tenant; expiry; cut uploads; limits on queries."""
    c = run.cluster()
    node, other, _ = c.form(3)
    shop = Tenant(c, "shop", **QUICK)
    fill(shop, node, "first")
    scopes = {"write", "read", "rules", "dashboards", "delete", "manage"}
    without = {s: c.token("shop", scopes - {s})["token"] for s in scopes | {"admin", "metrics", "usage"}}
    stranger = c.token("stranger", scopes)["token"]
    for route, scope in c.must("GET", "/admin/routes").json().items():
        method, path = route.split()
        path = re.sub(r"\{.*?\}", "shop", path)
        for token in () if scope == "public" else (None, "tm_nonsense", shop.token[:-1] + "x", without[scope], stranger):
            status = node.call(method, path, token=token, tenant="shop").status
            run.claim("A1 A2", status in (401, 403), f"{route} is guarded: {status}" if status not in (401, 403) else "routes are guarded")
    brief = c.token("shop", expires_in="3s")["token"]
    run.claim("A3", other.call("GET", "/api/v1/labels", token=brief).ok, "a new token works")
    time.sleep(4)
    run.claim("A4", all(n.call("GET", "/api/v1/labels", token=brief).status == 401 for n in c.nodes), "an expired token is refused")
    bare = subprocess.run([BIN, "serve", "--data", run.dir + "/bare", "--listen", HUB + ":9400"], env={}, capture_output=True, timeout=20)
    run.claim("A5", bare.returncode != 0, "a node without credentials refuses to start")
    for _ in range(20):
        node.call("POST", "/api/v2/write", "a b=1", token=shop.token[:-1] + "x", tenant="shop")
    time.sleep(3)
    run.claim("A9", not shop.call(node, "GET", "/api/v1/watermark").json()["held_by"], "a made-up token holds no tenant")
    open_cluster = run.cluster(name="open", auth=False, tls=False)
    alien = {"Origin": "https://elsewhere.example", "Sec-Fetch-Site": "cross-site"}
    run.claim("A11", open_cluster.form(1)[0].call("POST", "/api/v2/write", "a b=1", headers=alien).status == 403, "another site cannot write")
    open_cluster.close()
    run.claim("A10", re.search(r"msg=audit.*path=/api/v1/dashboards/first", open(node.data + ".log").read()), "a change is logged")
    for protocol in ("lines", "remote"):
        path, body, headers = encode(protocol, [[key("cut_x", host=f"h{i}"), ms(), 1.0] for i in range(2000)])
        conn = node.connect(5)
        conn.request("POST", path, body[:len(body) // 2], {**headers, "Content-Length": str(len(body)), "Authorization": "Bearer " + shop.token})
        time.sleep(0.5)
        conn.close()
    time.sleep(8)
    run.claim("S3", not shop.read(other, "series", {"__name__": "cut_x"}, ms() - DAY, ms())["data"], "nothing of a cut upload is stored")
    run.claim("S3 R16", "refused" in shop.call(other, "GET", "/api/v1/watermark").text, "a cut upload holds its tenant")
    c.must("PUT", "/admin/tenants/shop", {"max_query_series": 5})
    time.sleep(1)
    a = shop.call(other, "GET", "/api/v1/query?query=sum(data_x)")
    run.claim("Q8", a.status == 422 and "max_query_series" in a.text, "a query over a limit gets 422")
    c.must("PUT", "/admin/tenants/shop", {"max_query_series": None})
    for path in ("query?query=data_x&", "series?match[]=data_x&", "labels?", "label/host/values?"):
        run.claim("Q8", shop.call(node, "GET", f"/api/v1/{path}limit=2").json().get("warnings"), "limit adds a warning to " + path)
    config = {"route": {"receiver": "r", "group_wait": "1s"}, "receivers": [{"name": "r", "webhook_configs": [{"url": run.receiver.url + "/hook/hush"}]}]}
    sure(lambda: shop.call(node, "POST", "/alertmanager/config", {"alertmanager_config": json.dumps(config)}))
    sure(lambda: shop.call(node, "POST", "/alertmanager/api/v2/alerts", [{"labels": {"alertname": "Private"}}]))
    time.sleep(6)
    run.claim("A8", '"Private"' not in open(run.record.file.name).read(), "a private address is not reached")
    shown = "".join(shop.call(node, "GET", "/alertmanager/" + p).text for p in ("config", "api/v2/status", "api/v2/receivers"))
    run.claim("A7", "hush" not in shown + "".join(open(n.data + ".log").read() for n in c.nodes), "a secret is neither shown nor logged")
    held = sorted(c.must("GET", "/admin/tenants/shop").json()["partition_ids"])
    with run.fault(c, "kill-majority", c.nodes[1:], majority=True):
        [n.stop() for n in c.nodes[1:]]
        time.sleep(6)
        t0 = now()
        seen = shop.read(node, "points", {}, ms() - DAY, ms())
        run.claim("Q2", now() - t0 < 1.2 and sorted(seen.get("missing_partitions", ())) == held, "a marked answer comes within a second, and names the partitions")
        run.claim("P7", shop.get(node, "silence").status == 503, "the pager answers 503 without a majority")
        run.claim("R13", not shop.call(node, "GET", "/api/v1/alerts").json()["tidemark"]["complete"], "the list of alerts is marked without a majority")
        [n.start() for n in c.nodes[1:]]


@story
def commands(run):
    """Commands make and delete things while nodes fail. What one reports as done is done, and what it did not name is left."""
    c = run.cluster()
    c.form(3)
    load, shop, owed = Load(c, run.seed), Tenant(c, "shop"), []
    fill(shop, c.nodes[0], "bystander")

    def step(rng):
        name = f"x{next(load.serial)}"
        done = lambda *args: c.command(load.any(rng), *args).returncode == 0
        with open(f"{run.dir}/{name}.yaml", "w") as f:
            json.dump({"namespace": name, "groups": [{"name": g, "rules": [{"alert": "Never", "expr": "nothing > 0"}]} for g in ("kept", "doomed")]}, f)
        if done("rules", "apply", f.name, "--tenant", "shop"):
            owed.append((f"{RULES}{name}/kept", 200))
            if done("rules", "delete", name, "doomed", "--tenant", "shop"):
                owed.append((f"{RULES}{name}/doomed", 404))
        if done("tenant", "set", name, "max_series=77"):
            if rng.random() < 0.5:
                owed.append(("/admin/tenants/" + name, 200))
            elif done("tenant", "delete", name, "--yes"):
                owed.append(("/admin/tenants/" + name, 404))
        for args in (("rules", "delete", "no" + name, "--tenant", "shop"), ("tenant", "delete", "no" + name, "--yes"), ("token", "revoke", "no" + name)):
            run.claim("O14", not done(*args), f"{args[0]} {args[1]} fails for what does not exist")
    for i in range(2):
        load.every(f"operator{i}", 1, step)
    for kind in ("kill", "pause-majority", "isolate", "kill-majority", "shatter"):
        run.strike(c, kind)
        time.sleep(5)
    load.stop()
    for path, status in owed:
        run.claim("O14", c.nodes[0].call("GET", path, tenant="shop").status == status, "a change that a command reported is made")
    look(shop, c.nodes[0])
