"""Senders that are late, and rules and pagers that are edited or fail."""
import json, subprocess, time
from cluster import now, until
from judge import millis
from load import RULES, Load, Tenant, key, stamp
from steps import ask, ms, recorded, sure
from stories import QUICK, Run, story


@story
def edits(run, only=None):
    """No faults. Settings and rules are edited, and tenants deleted, while alerts fire. Each alert must end when its cause does."""
    c = run.cluster()
    node = c.form(3)[0]
    load, over = Load(c, run.seed), []
    rule = {"alert": "Hot", "expr": "sig_x > 5"}
    group = lambda **more: {"name": "g", "interval": "2s", "rules": [rule, {"record": "tick", "expr": "vector(1)"}], **more}
    setting = lambda **s: lambda t: c.must("PUT", "/admin/tenants/" + t.name, s)
    post = lambda g: lambda t: sure(lambda: t.call(node, "POST", RULES + "n", g))
    changes = {"external-labels": setting(external_labels={"region": "us"}), "lateness": setting(lateness_seconds=9),
               "rule-labels": post(group(rules=[dict(rule, labels={"team": "b"})])), "group-labels": post(group(labels={"team": "b"})),
               "interval": post(group(interval="3s")), "more-offset": post(group(query_offset="10s")), "less-offset": post(group()),
               "group-deleted": lambda t: sure(lambda: t.call(node, "DELETE", RULES + "n/g")),
               "tenant-deleted": lambda t: c.must("DELETE", "/admin/tenants/" + t.name)}
    tenants = {Tenant(c, f"{name}-{to}", receivers_may_be_private=True, external_labels={"region": "eu"}, **QUICK): (name, to)
               for name in only or changes for to in ("a", "hook") if (name, to) != ("tenant-deleted", "hook")}
    config = {"route": {"receiver": "r", "group_by": ["..."], "group_wait": "1s", "group_interval": "1s", "repeat_interval": "20s"},
              "receivers": [{"name": "r", "webhook_configs": [{"url": run.receiver.url + "/hook"}]}]}
    for t, (name, to) in tenants.items():
        if to == "hook":
            sure(lambda: t.call(node, "POST", "/alertmanager/config", {"alertmanager_config": json.dumps(config)}))
        load.every(t.name, 1, lambda _, t=t: t.call(node, "POST", "/api/v2/write", f"sig,host=h x={1 if over else 9}"))
        post(group(query_offset="10s") if name == "less-offset" else group())(t)
    time.sleep(15 if only else 35)
    for t, (name, _) in tenants.items():
        changes[name](t)
    time.sleep(5 if only else 90)
    over.append(True)
    time.sleep(50 if only else 100)
    load.stop()
    pages = [p for p in map(json.loads, open(run.record.file.name)) if p["kind"] == "page"]
    for t, (name, to) in tenants.items():
        last = {str(p["labels"]): p for p in pages if p["to"] == to and p["labels"]["tenant"] == t.name}
        firing = [p["labels"] for p in last.values() if (p["state"] == "firing" if to == "hook" else millis(p["ends"]) > ms())]
        run.claim("R7 R10" + " D4" * (name == "tenant-deleted"), last and not firing, f"after {name}, every alert at {to} is resolved {firing or ''}")
        if name in ("lateness", "interval", "more-offset", "less-offset"):
            run.claim("R6", len({p["starts"] for p in pages if p["to"] == to and p["labels"]["tenant"] == t.name}) == 1, f"after {name}, the alert at {to} keeps its start")
            ticks = [x for x, _ in t.call(node, "GET", "/api/v1/query?query=tick[1h]").json()["data"]["result"][0]["values"]]
            run.claim("G11", max(b - a for a, b in zip(ticks, ticks[1:])) < 5.01, f"after {name}, no window is skipped")


@story
def external_labels(run):
    """The part of `edits` that is about external_labels."""
    edits(run, ["external-labels", "tenant-deleted"])


def late(run, c, trouble, hosts, **settings):
    """Every host is alive throughout, and delivers all its points in the end, so every page is false.
    `hosts` gives each one's choice of nodes. The settings are the defaults."""
    load, shop = Load(c, run.seed), Tenant(c, "shop", **settings)
    for name, nodes in hosts.items():
        load.sender(shop, name, "remote", lambda s, name=name: [[key("up_x", host=name), s * 1000, 1.0]] * (s % 2), mistakes=0, nodes=nodes)
    time.sleep(30)
    c.must("POST", RULES + "watch", {"name": "g", "interval": "5s", "rules": [{"alert": "Dead", "expr": "count_over_time(up_x[1h]) unless count_over_time(up_x[20s])"}]}, tenant="shop")
    time.sleep(45)
    t0 = now()
    trouble(shop)
    time.sleep(30)
    load.stop()
    pages = [p for p in map(json.loads, open(run.record.file.name)) if p["kind"] == "page" and p["labels"]["alertname"] == "Dead"]
    run.claim("B1 B11", not pages, "a host whose points were only late did not page" + "".join(f": {p['labels']['host']} did, {p['t0'] - t0:.0f} s into the trouble" for p in pages[:1]))


def outage(run, c, node, seconds):
    with run.fault(c, "kill", [node]):
        node.stop()
        time.sleep(seconds)
        node.start()


@story
def late_small_sender(run):
    """A sender knows one node, as in the docs' examples, and the others use all. That node is down for 3 minutes."""
    c = run.cluster()
    n = c.form(3)[2]
    late(run, c, lambda _: outage(run, c, n, 180), {"pinned": lambda: [n], **{f"h{i}": None for i in range(40)}})


@story
def late_long_outage(run):
    """Half of the senders know one node, which is down for 13 minutes."""
    c = run.cluster()
    n = c.form(3)[2]
    late(run, c, lambda _: outage(run, c, n, 780), {f"h{i}": lambda i=i: [n if i % 2 else c.nodes[0]] for i in range(4)})
    run.claim("G13", "TidemarkSourceSilent" in open(run.record.file.name).read(), "a long wait for a source raises TidemarkSourceSilent")


@story
def late_split(run):
    """A firewall that rejects cuts a node off for 3 minutes. A sender keeps its connection to it, and gets 503s."""
    c = run.cluster()
    n, cut = c.form(3)[2], []

    def trouble(_):
        with run.fault(c, "reject", [n]):
            cut.append(n)
            n.cut(c.nodes[:2], "tcp flags & rst == 0 reject with tcp reset")
            time.sleep(180)
            n.cut([])
    late(run, c, trouble, {"stuck": lambda: cut or c.nodes, **{f"h{i}": None for i in range(4)}})


@story
def late_full(run):
    """No faults. A tenant is over max_stored_bytes, and then over max_points_per_second, for two and a half minutes each."""
    c = run.cluster("--block-duration", "20s")
    c.form(3)

    def trouble(_):
        with run.fault(c, "limits", c.nodes):
            for limit in ("max_stored_bytes", "max_points_per_second"):
                c.must("PUT", "/admin/tenants/shop", {limit: 1})
                time.sleep(150)
                c.must("PUT", "/admin/tenants/shop", {limit: None})
    late(run, c, trouble, {f"h{i}": None for i in range(8)})


@story
def late_unreached(run):
    """With all nodes well, no sender of the only tenant reaches any for a minute, as when the load balancer is down."""
    c = run.cluster()
    c.form(3)

    def trouble(_):
        with run.fault(c, "unreached", c.nodes):
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet lb {\nchain o {\ntype filter hook output priority 0\ntcp dport 9400 reject with tcp reset\n}\n}\n")
            time.sleep(60)
            subprocess.run(["nft", "flush", "ruleset"], check=True)
    late(run, c, trouble, {f"h{i}": None for i in range(4)})


@story
def late_always(run):
    """One host's points always take 40 s to arrive, from before the rule was made. Nodes fail, and each host dies in the end."""
    c = run.cluster()
    c.form(3)
    load, shop, death = Load(c, run.seed), Tenant(c, "shop"), [float("inf")]
    for name, age in {"far": 40, "h0": 0, "h1": 0}.items():
        load.sender(shop, name, "remote", lambda s, name=name, age=age: [[key("up_x", host=name), (s - age) * 1000, 1.0]] * (s - age < death[0]), mistakes=0)
    time.sleep(60)
    c.must("POST", RULES + "watch", {"name": "g", "interval": "5s", "rules": [{"alert": "Dead", "expr": "count_over_time(up_x[1h]) unless count_over_time(up_x[20s])"}]}, tenant="shop")
    for kind in ("kill", "pause", "restart", "isolate", "kill-all"):
        time.sleep(25)
        run.strike(c, kind)
    time.sleep(30)
    c.must("PUT", "/admin/tenants/shop", {"patience_seconds": 120})
    death[0] = now()
    dead = lambda: {p["labels"]["host"]: millis(p["starts"]) / 1000 - death[0] for p in reversed(recorded(run, "page")) if p["labels"]["alertname"] == "Dead"}
    run.claim("R16", until(lambda: len(dead()) == 3 or time.sleep(2), 400), "hosts that have died page, however late their points were")
    load.stop()
    early = {host: round(t) for host, t in dead().items() if t < 18}
    run.claim("B1 B11", not early, f"a host whose points were only late did not page {early or ''}")


@story
def edits_in_a_hold(run):
    """While a sender is stuck, its host breaches, and the rule is then edited again and again, renamed or deleted. Nodes fail meanwhile."""
    c = run.cluster()
    c.form(3)
    load, times = Load(c, run.seed), {"breach": float("inf")}
    post = lambda t, name, limit: c.must("POST", RULES + "n", {"name": name, "interval": "2s", "rules": [
        {"alert": "Hot", "expr": f"last_over_time(sig_x[3s]) > {limit}"}]}, tenant=t.name)
    delete = lambda t: until(lambda: t.call(run.rng.choice(c.nodes), "DELETE", RULES + "n/g").status in (202, 404), 60)
    edits = {"raised": lambda t: [post(t, "g", 100 + i) for i in range(40)], "lowered": lambda t: [post(t, "g", 3 + i / 100) for i in range(40)],
             "renamed": lambda t: (post(t, "next", 5), delete(t)), "deleted": delete}
    tenants = {name: Tenant(c, name, **QUICK) for name in edits}
    for name, t in tenants.items():
        load.sender(t, "h", "remote", lambda s: [[key("sig_x", host="h"), s * 1000, 9.0 if 0 < s - times["breach"] < 10 else 1.0]], mistakes=0)
        post(t, "g", 20 if name == "lowered" else 5)
    time.sleep(20)
    load.stuck.update({(name, "h"): float("inf") for name in tenants})
    times["breach"] = now() + 8
    time.sleep(25)
    for name, t in tenants.items():
        edits[name](t)
        run.strike(c, run.rng.choice(["kill", "pause", "isolate", "kill-all"]))
    load.stuck.clear()
    told = lambda name: {millis(p["ends"]) / 1000 > p["t0"] + 3600 for p in recorded(run, "page") if (p["labels"]["alertname"], p["labels"]["tenant"]) == ("Hot", name)}
    for name in ("raised", "renamed", "deleted"):
        run.claim("G11 R7", until(lambda: told(name) == {True, False} or time.sleep(2), 300), f"a breach in a hold pages and is resolved, though its rule was {name} since")
    run.claim("B1 R5", not told("lowered"), "a lower threshold does not page for the past")
    load.stop()


def is_a_whole_half(shop: Tenant, node: object, end: int) -> bool:
    """Whether a pair's window of five scrapes has the points of a half that made all five, if there is one."""
    def windows(matcher: str) -> list[list[object]]:
        answer = ask(shop, node, "query", query=f'req_total{{host="h1"{matcher}}}[10s]', time=end)
        return [series["values"] for series in answer["data"]["result"]]
    whole = [values for values in windows(', __replica__=~".+"') if len(values) == 5]
    return not whole or windows("")[0] in whole


@story
def pairs(run):
    """The halves of a pair scrape at different moments. Each is stuck or dead in turn, then both are stuck, while nodes fail."""
    c = run.cluster("--block-duration", "40s")
    c.form(3)
    load, shop, began, hosts = Load(c, run.seed), Tenant(c, "shop", **QUICK), int(now()), ("h0", "h1", "h2")
    deaths, gone = [], [float("inf")]
    for half, phase in (("a", 0), ("b", run.rng.randrange(300, 1700))):
        def measure(s, half=half, phase=phase):  # Every two seconds, a counter that rises by one in each millisecond.
            t = (s - 2) * 1000 + phase
            scrapes = s % 2 == 0 and not any(who == half and start <= t < end for who, start, end in deaths)
            return [[key("req_total", __replica__=half, host=h), t, t - began * 1000 + 9000.0] for h in hosts if scrapes and (h != "h0" or t < gone[0])]
        load.sender(shop, half, "remote", measure, mistakes=0)
    time.sleep(25)
    rules = {"Dead": "count_over_time(req_total[1h]) unless count_over_time(req_total[6s])", "Reset": "resets(req_total[20s]) > 0",
             "Rate": "abs(rate(req_total[10s]) - 1000) > 1", "Doubled": "count_over_time(req_total[20s]) > 13", "Twice": "count(req_total) > 3"}
    c.must("POST", RULES + "watch", {"name": "g", "interval": "2s", "rules": [{"alert": k, "expr": v} for k, v in rules.items()]}, tenant="shop")
    load.every("reader", 0.5, lambda rng: shop.read(load.any(rng), "points", {"__replica__": rng.choice("ab")}, ms() - 30000, ms()))
    spells = [("a", ""), ("b", ""), ("", "a"), ("", "b"), ("ab", ""), ("a", "b"), ("b", "a")]
    for stuck, down in run.rng.sample(spells, len(spells)):
        load.stuck.update({("shop", half): float("inf") for half in stuck})
        deaths.append([down, ms(), float("inf")])
        time.sleep(run.rng.uniform(0, 6))
        run.strike(c, run.rng.choice(["kill", "pause", "isolate", "kill-majority", "kill-all", "shatter"]))
        time.sleep(8)
        load.stuck.clear()
        deaths[-1][2] = ms()
        time.sleep(15)
    gone[0] = ms()
    paged = lambda: {(p["labels"]["alertname"], p["labels"].get("host"), millis(p["starts"]) - gone[0]) for p in recorded(run, "page") if p["labels"]["alertname"] in rules}
    run.claim("G11 R16", until(lambda: any(p[:2] == ("Dead", "h0") and p[2] > 0 for p in paged()) or time.sleep(2), 300), "a target that both halves have lost pages")
    load.stop()
    for name in rules:
        false = sorted(p for p in paged() if p[0] == name and (p[1] != "h0" or p[2] < 0))
        run.claim("S8" + " B1" * (name == "Dead"), not false, f"{name} does not page for a pair of which one half has the points {false[:5] or ''}")
    for n in c.nodes:
        merged = ask(shop, n, "query", query="req_total[1h]", time=gone[0] / 1000)["data"]["result"]
        run.claim("S7", [r["metric"] for r in merged] == [{"__name__": "req_total", "host": h} for h in hosts], "a pair's series come once, without the label")
        for r in merged:
            times = [round(t * 1000) for t, _ in r["values"]]
            gaps, extra = [b - a for a, b in zip(times, times[1:])], len(times) - 1 - (times[-1] - times[0]) / 2000
            run.claim("S7", max(gaps) <= 3000, "where one half missed scrapes, the other's stand in" + f": a gap of {max(gaps)} ms" * (max(gaps) > 3000))
            run.claim("S7", extra <= 3, "there is one point for each scrape, and at most one more for each outage and for the start" + f": {extra}" * (extra > 3))
        foreign = [end for end in range(began + 20, int(gone[0] / 1000)) if not is_a_whole_half(shop, n, end)]
        run.claim("S7", not foreign, f"a window is one half's, if one has missed no scrape in it {foreign[:5] or ''}")


@story
def failing_rule(run):
    """A rule begins to fail while its alert fires, and nodes fail. Its breach then ends, and another host's begins."""
    c = run.cluster()
    node = c.form(3)[0]
    load, shop, times = Load(c, run.seed), Tenant(c, "shop", **QUICK), {"fail": float("inf"), "swap": float("inf")}

    def measure(s):
        hot = "h1" if s > times["swap"] else "h0"
        limits = [[key("limit_x", copy=k), s * 1000, 5.0] for k in range(1 + (s > times["fail"]))]  # A second series makes the match ambiguous.
        return limits + [[key("sig_x", host=h), s * 1000, 9.0 if h == hot else 1.0] for h in ("h0", "h1")]
    load.sender(shop, "relay", "remote", measure, mistakes=0)
    rules = [{"alert": "Failing", "expr": "sig_x > on () group_left limit_x"}, {"alert": "Sound", "expr": "sig_x > 5"}]
    sure(lambda: shop.call(node, "POST", RULES + "n", {"name": "g", "interval": "2s", "rules": rules}))
    told = lambda name: {(p["labels"]["host"], millis(p["ends"]) / 1000 > p["t0"] + 3600) for p in recorded(run, "page") if p["labels"]["alertname"] == name}
    assert until(lambda: told("Failing") or time.sleep(1), 90), "the rule never fired"
    times.update(fail=now() + 1, swap=now() + 10)
    for kind in ("kill", "kill-all", "pause"):
        run.strike(c, kind)
    run.claim("R12", until(lambda: {("h0", False), ("h1", True)} <= told("Sound") or time.sleep(1), 240), "the rest of a failing rule's group goes on")
    group = lambda: ask(shop, node, "rules")["data"]["groups"][0]
    assert until(lambda: group()["tidemark"].get("evaluated_through", 0) > times["swap"] + 4 or time.sleep(1), 240), "the group never caught up"
    time.sleep(10)
    run.claim("R12", told("Failing") == {("h0", True)}, "a failing rule's alerts neither fire nor resolve")
    shown = group()["rules"]
    run.claim("R12", [r["health"] for r in shown] == ["err", "ok"] and shown[0]["lastError"], "a failing rule shows its error")
    load.stop()


@story
def owing_recorder(run: Run) -> None:
    """Recording rules lack room while nodes fail. A breach of their total begins and ends before they get it."""
    c = run.cluster()
    node = c.form(3)[0]
    load, shop, breach = Load(c, run.seed), Tenant(c, "shop", max_series=10, **QUICK), now() + 20
    hosts, copies = 5, 300

    def measure(s: int) -> list[list[object]]:
        value = 9.0 if breach < s < breach + 10 else 1.0
        return [[key("sig_x", host=f"h{h}"), s * 1000, value] for h in range(hosts)]

    def told(name: str) -> bool:
        return any(p["labels"]["alertname"] == name for p in recorded(run, "page"))

    load.sender(shop, "relay", "remote", measure, mistakes=0)
    time.sleep(5)
    rules = [{"record": "copy", "expr": "sig_x", "labels": {"n": str(n)}} for n in range(copies)]
    rules += [
        {"alert": "Short", "expr": f"count(copy) < {copies} * count(sig_x)"},
        {"alert": "Total", "expr": "avg(copy) > 5"},
        {"alert": "Sound", "expr": "max(sig_x) > 5"},
    ]
    sure(lambda: shop.call(node, "POST", RULES + "n", {"name": "g", "interval": "2s", "rules": rules}))
    for kind in ("kill", "kill-all", "pause"):
        run.strike(c, kind)
    sound_by = now() + 240
    run.claim("R12", until(lambda: told("Sound") or time.sleep(1), 240), "the rest of an owing rule's group goes on")

    def shown() -> list[dict[str, str]]:
        return ask(shop, node, "rules")["data"]["groups"][0]["rules"]

    # Sound can page in an early pass, before any recording rule has tried its window.
    until(lambda: shown()[0]["health"] != "unknown" or time.sleep(1), sound_by - now())
    run.claim("R12", any("wait for room" in r.get("lastError", "") for r in shown()), "an owing rule shows its error")
    c.must("PUT", "/admin/tenants/shop", {"max_series": 0})
    run.claim("R12 G11", until(lambda: told("Total") or time.sleep(1), 240), "a breach in an owed window pages")
    run.claim("R12", not told("Short"), "no reader judges an owed window")
    load.stop()


@story
def pager_trouble(run):
    """One pager's receiver refuses an alert, another's template fails, and a third has no room. Nodes fail meanwhile."""
    c = run.cluster()
    node = c.form(3)[0]
    hook = {"webhook_configs": [{"url": run.receiver.url + "/hook"}]}
    slack = {"slack_configs": [{"api_url": run.receiver.url + "/slack", "channel": "c", "text": "{{ index .Alerts 7 }}"}]}

    def pager(name, receiver, group_by, **settings):
        t = Tenant(c, name, receivers_may_be_private=True, **settings)
        config = {"route": {"receiver": "r", "group_by": group_by, "group_wait": "3s", "group_interval": "3s"}, "receivers": [{"name": "r", **receiver}]}
        sure(lambda: t.call(node, "POST", "/alertmanager/config", {"alertmanager_config": json.dumps(config)}))
        return lambda *alerts: t.add("alerts", t.call(node, "POST", "/alertmanager/api/v2/alerts", [{"labels": a, "endsAt": stamp(now() + 3600)} for a in alerts]))
    refused, broken = pager("refused", hook, ["alertname"]), pager("broken", slack, ["alertname"])
    wide, full = pager("wide", hook, ["..."]), pager("full", hook, ["alertname"], max_alert_state_bytes=200_000)
    sure(lambda: refused(*[{"alertname": "Mixed", "host": h} for h in ("h0", "h1", "poison", "h3")]))
    sure(lambda: broken({"alertname": "Garbled"}))
    for i in range(23):
        sure(lambda: wide(*[{"alertname": "Wide", "host": f"h{i}.{k}"} for k in range(100)]))
        full(*[{"alertname": "Many", "host": f"h{i}.{k}"} for k in range(100)])
    for kind in ("kill", "pause"):
        run.strike(c, kind)
    paged = lambda name: {p["labels"].get("host") for p in recorded(run, "page") if p["labels"]["alertname"] == name}
    soon = lambda condition: until(lambda: condition() or time.sleep(2), 180)
    run.claim("P6", soon(lambda: paged("Mixed") >= {"h0", "h1", "h3"}), "an alert that is refused keeps no other of its group from paging")
    run.claim("P6", soon(lambda: "Garbled" in str(recorded(run, "message"))), "a template that fails stops no page")
    run.claim("P9", soon(lambda: len(paged("Wide")) == 2300), "alerts beyond a pager's groups still page")
    run.claim("P9", soon(lambda: paged("TidemarkPagerFull")), "a pager without room says so")
