"""Checks a record against the promises, which it names by their ids in PROMISES.md. It never calls a node."""
import bisect, collections, datetime, json, math, re, statistics, struct
from load import key, labels_of

NEVER = float("inf")


def matches(series, match):
    labels = labels_of(series)
    return all(labels.get(k) == v for k, v in match.items())


def done(e):
    return 200 <= e["status"] < 300


def doubtful(e):
    return e["status"] == 0 or e["status"] >= 500


class Judge:
    def __init__(self, events):
        self.of, self.judged, self.broken = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in sorted(events, key=lambda e: e["t0"]):
            self.of[e["kind"]].append(e)
        self.zero = min(e["t0"] for e in events)
        for step in (self.index, self.writes, self.reads, self.items, self.tokens, self.usage, self.alerts):
            step()
        for c in self.of["claim"]:
            self.check(c["promise"], c["ok"], c, c["what"])

    def check(self, promises, ok, event, why, detail=""):
        self.judged.update(promises.split())
        if not ok:
            faults = [f"{f['name']} {','.join(f['nodes'])}" for f in self.of["fault"] if f["t0"] <= event["t1"] and event["t0"] <= f["t1"] + 12]
            self.broken[promises, why].append(f"at {event['t0'] - self.zero:.2f} s ({event['t0']}) {event.get('node', '')} {event.get('tenant', '')} "
                                              f"{detail() if callable(detail) else detail} {faults or ''}")

    def sound(self, e, after=10):
        """The node had no fault, and every partition had a majority. A standby marks its answers about the present."""
        return not e.get("restored") and not e.get("standby") and not any(f["t0"] <= e["t1"] and e["t0"] <= f["t1"] + after and (f["majority"] or e["node"] in f["nodes"]) for f in self.of["fault"])

    def onset(self, e):
        """A fault began in the last 10 s. `old-disk` kills its node twice."""
        return any(f["t0"] - 1 <= e["t1"] and e["t0"] <= f["t1" if f["name"] == "old-disk" else "t0"] + 10 for f in self.of["fault"])

    def calm(self, t0, t1):
        return not any(f["t0"] <= t1 and t0 <= f["t1"] for f in self.of["fault"])

    def index(self):
        self.points = collections.defaultdict(lambda: collections.defaultdict(dict))  # Tenant, series and time give the attempts.
        self.caps = {c["tenant"]: c for c in self.of["cap"]}
        self.dying, self.dead, self.deletions = {}, {}, collections.defaultdict(list)
        for d in self.of["die"]:
            self.dying.setdefault(d["tenant"], d["t0"])
            if done(d):
                self.dead.setdefault(d["tenant"], d["t1"])
        for e in self.of["write"] + self.of["put"] + self.of["delete"]:  # What `recover` may lose, as backup.md says.
            e["excused"] = any(x["t0"] <= e["t1"] and e["t0"] <= x["t1"] for x in self.of["loss"])
        for d in self.of["delete"]:
            if d["t0"] > self.dead.get(d["tenant"], NEVER):
                self.check("A1 A4", not done(d), d, "a deletion of series with a deleted tenant's token was acknowledged")
        for w in self.of["write"]:
            error = w.get("error", "")
            stored = done(w) or w["status"] == 400 and bool(w["bad"] or w.get("new") or "conflicting_values" in error)
            partly = w["status"] == 503 and error.startswith("max_series") and w.get("new")
            # Only a tenant that rejects new series loses them with a 400. Any other's are valid, and so are stored.
            keeps_new = w["status"] == 400 and error.startswith("conflicting_values") and "reject" not in w["tenant"]
            for s, t, v in w["points"]:
                new = s in w.get("new", ()) and not keeps_new
                acked = done(w) or (stored or partly) and not new
                if acked or doubtful(w) and not error.startswith(("max_points", "max_stored")) or w["status"] == 400 and not new:
                    self.points[w["tenant"]][s].setdefault(t, []).append((v, w, bool(acked) and not w["excused"]))
        self.times = {(tenant, s): sorted(ts) for tenant, series in self.points.items() for s, ts in series.items()}
        for d in self.of["delete"]:
            for s in self.points[d["tenant"]] if d["status"] != -1 else ():
                if matches(s, d["match"]):
                    self.deletions[d["tenant"], s].append(d)

    def rivals(self, w):
        """Gives the series, the write and whether that was acknowledged, for each other value at a time of this write."""
        return [(s, other, acked) for s, t, v in w["points"]
                for value, other, acked in self.points[w["tenant"]].get(s, {}).get(t, ()) if value != v]

    def conflicts(self, w):
        """The write has a value for which another had been acknowledged before it was sent. That makes it a bad point.
        A value that `recover` may lose still counts for a write that came before the recovery."""
        counts = lambda first, acked: acked or done(first) and first["excused"] and w["excused"]
        deleted = lambda s, first: any(d["t0"] < w["t1"] and (d["t1"] > first["t0"] or not done(d))
                                       for d in self.deletions.get((w["tenant"], s), ()))
        return any(counts(first, acked) and first["t1"] < w["t0"] and not deleted(s, first) for s, first, acked in self.rivals(w))

    def state(self, tenant, s, t, r):
        """Gives the values that the read may show, and the acknowledged write that owes it one, if any."""
        tries = [x for x in self.points[tenant][s].get(t, ()) if x[1]["t0"] < r["t1"]]
        cuts = [d for d in self.deletions.get((tenant, s), ()) if d["t0"] < r["t1"] and (d["start"] is None or d["start"] <= t <= d["end"])]
        safe = [w for _, w, acked in tries if acked and not any(d["t1"] > w["t0"] or d["status"] == 0 for d in cuts)]
        allowed = [v for v, w, acked in tries if not any(first["t1"] < w["t0"] for first in safe) and not (
            (acked or w["excused"] and done(w)) and r["complete"] and any(done(d) and not d["excused"] and w["t1"] < d["t0"] and d["t1"] < r["t0"] for d in cuts))]
        owed = next((w for w in safe if w["t1"] < r["t0"]), None)
        return allowed, owed if r["complete"] and r["t1"] < self.dying.get(tenant, NEVER) else None

    def within(self, tenant, s, start, end):
        ts = self.times.get((tenant, s), [])
        return ts[bisect.bisect_left(ts, start):bisect.bisect_right(ts, end)]

    def writes(self):
        for w in self.of["write"]:
            what = lambda: f"{w['protocol']} {w['status']} {w.get('error')}"
            if w["tenant"] in self.dying and w["t1"] > self.dying[w["tenant"]]:
                if w["t0"] > self.dead.get(w["tenant"], NEVER):
                    self.check("D6", not done(w), w, "a write with a deleted tenant's token was acknowledged")
                continue
            if w["bad"]:
                self.check("S2", not done(w), w, "a request with a bad point got 2xx")
            if self.conflicts(w):
                told = w["status"] in (-1, 0, 503) or w["status"] == 400 and "conflicting_values" in w["error"]
                self.check("B12 S2", told, w, "a value that does not count was not refused as such", what)
            elif w["status"] > 0:
                allowed = done(w) or w["status"] == 503 or w["status"] == 400 and (w["bad"] or w.get("new") and "reject" in w["tenant"])
                allowed = allowed or w["status"] == 400 and "conflicting_values" in w["error"] and bool(self.rivals(w))
                self.check("B12 G14 S2" + " L2" * ("reject" in w["tenant"]), allowed, w, "a good write got an error that is not retried", what)
            if w["status"] == 503:
                self.check("G14", 0 <= int(w["retry_after"] or -1) <= 30, w, "a 503 has no Retry-After of at most 30 s", what)
            if w["status"] >= 0 and not any(f["t0"] <= w["t1"] and w["t0"] <= f["t1"] and w["node"] in f["nodes"] and f["frozen"] for f in self.of["fault"]):
                self.check("S4", w["t1"] - w["t0"] < 10.5, w, "a write had no answer in 10 s", what)
            limited = w.get("error", "").startswith("max_") or w.get("limited")
            if w["tenant"] in self.caps and not w.get("new") and w["status"] > 0:
                self.check("L1 L2", not w.get("error", "").startswith("max_series"), w, "existing series were refused for max_series", what)
            only_future = not w["points"] and w.get("error", "").startswith("clock_ahead")
            if self.sound(w, after=0) and not (limited or only_future) and not self.onset(w):
                self.check("G16", done(w) or w["status"] == 400 or not self.sound(w), w, "a write was refused 10 s after a fault began, with a majority", what)
        for tenant, cap in self.caps.items():
            acked = {s for s, ts in self.points[tenant].items() if any(a for x in ts.values() for _, _, a in x)}
            self.check("L3", len(acked) <= cap["limit"] + 4 * len(self.of["fault"]), cap, "max_series was overshot", f"{len(acked)} of {cap['limit']}")

    def foreign(self, r, found, origins):
        """Blames something in an answer that another tenant sent. `origins` are the requests that sent it."""
        others = [o for o in origins if o["tenant"] != r["tenant"]]
        if not others:
            return False
        o = others[0]
        (name, _, life), (other, _, its) = r["tenant"].partition("#"), o["tenant"].partition("#")
        detail = f"{found} from {o['tenant']}, sent to {o['node']} at {o['t0'] - self.zero:.3f} ({o['status']} after {o['t1'] - o['t0']:.3f} s)"
        if name != other:
            self.check("A1", False, r, "an answer has another tenant's data", detail)
        elif int(life) < int(its):
            self.check("A1 A4", False, r, f"a deleted tenant's token read a later tenant's {o['kind']}", detail)
        else:
            when = "after" if o["t0"] > self.dead.get(o["tenant"], NEVER) else "during" if o["t1"] > self.dying.get(o["tenant"], NEVER) else "before"
            what = o.get("item", "points/").split("/")[0]
            if r.get("complete", r.get("current")) or when != "before":
                self.check("A1 D4 D6", False, r, f"a later tenant has what the earlier sent {when} its deletion: {what}", detail)
        return True

    def reads(self):
        origins = collections.defaultdict(list)
        for w in self.of["write"]:
            for word in {x for s, _, _ in w["points"] for x in [s, *labels_of(s).values()]} if "#" in w["tenant"] else {s for s, _, _ in w["points"]}:
                if not origins[word] or origins[word][-1]["tenant"] != w["tenant"]:
                    origins[word].append(w)
        for r in self.of["read"]:
            tenant, what = r["tenant"], lambda: f"{r['what']} {r['status']} {r.get('error') or r.get('warnings')}"
            alive = r["t1"] < self.dying.get(tenant, NEVER)
            if alive and r["status"] > 0:
                self.check("G8 A3", r["status"] in (200, 503), r, "a read failed, and not with 503", what)
            if alive and self.sound(r):
                self.check("B9 G7 Q1", r.get("complete") and r["t1"] - r["t0"] < 10, r, "no complete answer, with a majority", what)
                self.check("B4", r["t1"] - r["t0"] < 3, r, "a query took over 3 s, with a majority", lambda: f"{r['what']} {r['t1'] - r['t0']:.1f} s")
            if not done(r):
                continue
            marked = any(w.startswith("incomplete:") for w in r["warnings"])
            self.check("B10 G8", marked != r["complete"] and (r["complete"] or not r["strict"]), r, "an incomplete answer is not marked as promised", what)
            if "#" in tenant:
                self.judged.update(["A1", "D4", "D6"])
            selected = [s for s in self.points[tenant] if matches(s, r["match"])]
            getattr(self, "read_" + {"names": "labels", "values": "labels"}.get(r["what"], r["what"]))(r, selected, origins)
            if r["t0"] > self.dead.get(tenant, NEVER) and r["complete"]:
                self.check("D4", not r["data"], r, "a deleted tenant's token still reads data", lambda: str(r["data"])[:150])

    def read_points(self, r, selected, origins):
        tenant, shown = r["tenant"], dict(r["data"])
        self.check("B7 G3", len(shown) == len(r["data"]), r, "a series comes twice")
        for s, values in r["data"]:
            self.check("B7 B8 G5", all(a[0] < b[0] for a, b in zip(values, values[1:])), r, "timestamps do not rise", s)
            if s not in self.points[tenant] and self.foreign(r, s, origins.get(s, ())):
                continue
            for t, v in values:
                tries = self.points[tenant].get(s, {}).get(t)
                self.check("S1 S5", tries and s in selected and r["start"] <= t <= r["end"], r, "a point was not sent, was refused, or was not asked for", f"{s} {t}")
                if tries:
                    allowed, _ = self.state(tenant, s, t, r)
                    if (tenant, s) in self.deletions:
                        self.check("D1", allowed, r, "a deleted point is in a complete answer", f"{s} {t}")
                    if allowed and (r["complete"] or (tenant, s) not in self.deletions):
                        self.check("G3 S5", struct.pack("d", v) in [struct.pack("d", a) for a in allowed], r, "a value is not the first that was sent", f"{s} {t} {v} {allowed}")
        for s in selected:
            have = {t for t, _ in shown.get(s, ())}
            for t in self.within(tenant, s, r["start"], r["end"]):
                _, owed = self.state(tenant, s, t, r)
                if owed:
                    ids = "D13" if r.get("restored") else "F1" if r.get("standby") else "B5 B6 B10 G1 G2 G6"
                    ids += " S1" * bool(owed["bad"]) + " D2" * ((tenant, s) in self.deletions) + " S6" * owed["backfill"] + " L1 L2" * (tenant in self.caps)
                    self.check(ids, t in have, r, "a complete answer lacks an acknowledged point", lambda: f"{s} {t}, which got {owed['status']} from {owed['node']} at {owed['t1'] - self.zero:.2f}")
                elif r["complete"] and not r.get("restored") and (tenant, s) not in self.deletions and self.points[tenant][s][t][0][1].get("live"):
                    given_up = any(done(w) and w["t1"] < r["t0"] and x["t0"] <= w["t1"] and w["t0"] <= x["t1"] < r["t1"]  # So it is not on its way.
                                   for _, w, _ in self.points[tenant][s][t] for x in self.of["loss"])
                    self.check("B13 Q3", t in have or given_up or t > r["watermark"] * 1000, r, "the watermark is past a point that is on its way", f"{s} {t} {r['watermark']}")

    def listing(self, r, selected, words, origins):
        tenant, must, may = r["tenant"], set(), set()
        for s in selected:
            if any(self.state(tenant, s, t, r)[1] for t in self.within(tenant, s, r["start"], r["end"])):
                must.update(words(s))
            gone = r["complete"] and any(d["start"] is None for d in self.deletions.get((tenant, s), ())) and not any(self.state(tenant, s, t, r)[0] for t in self.points[tenant][s])
            if gone:
                self.judged["D3"] += 1
            else:
                may.update(words(s))
        shown = set(r["data"])
        self.check("Q6", len(shown) == len(r["data"]), r, "a listing has an entry twice")
        self.check("D13" if r.get("restored") else "B10 G6 Q6", must <= shown, r, f"a complete listing of {r['what']} is short", lambda: str(sorted(must - shown)[:3]))
        stray = [x for x in shown - may if not self.foreign(r, x, [o for o in origins.get(x, ()) if "#" in tenant or r["what"] == "series"])]
        self.check("D3 Q6", not stray, r, f"a listing of {r['what']} has what was deleted or never sent", lambda: str(stray[:3]))

    def read_series(self, r, selected, origins):
        self.listing(r, selected, lambda s: [s], origins)
        empty = [s for s in r["data"] if s in self.points[r["tenant"]] and (r["tenant"], s) not in self.deletions and not self.within(r["tenant"], s, r["start"], r["end"])]
        self.check("Q6", not empty, r, "a listed series has no point in the range", lambda: str(empty[:3]))

    def read_labels(self, r, selected, origins):
        words = lambda s: labels_of(s) if r["what"] == "names" else [v for k, v in labels_of(s).items() if k == r["label"]]
        self.listing(r, selected, words, origins)

    def read_metadata(self, r, selected, origins):
        if not hasattr(self, "described"):
            self.described = collections.defaultdict(lambda: collections.defaultdict(list))
            for w in self.of["write"]:
                for name in w["describe"] if done(w) or doubtful(w) or w["bad"] else ():
                    self.described[w["tenant"]][name].append(w)
        mine = self.described[r["tenant"]]
        for name, about in r["data"].items():
            if name.startswith("doc_") and (name in mine or not self.foreign(r, "the description of " + name, [dict(w, item="description/") for t in list(self.described.values()) for w in t.get(name, ())[-1:]])):
                self.check("S11", name in mine and [a["help"] for a in about] == ["help " + name], r, "metadata is wrong", name)
        for name, ws in mine.items() if r["complete"] and r["t1"] < self.dying.get(r["tenant"], NEVER) else ():
            if any(done(w) and w["t1"] + 3 < r["t0"] and self.calm(w["t0"], w["t1"] + 3) for w in ws):
                self.check("S11", name in r["data"], r, "metadata that was sent in good health is missing", name)

    def read_function(self, r, selected, origins):
        shown = {(s, t): v for s, values in r["data"] for t, v in values}
        for t in range(r["start"], r["end"] + 1, r["step"]) if r["complete"] else ():
            windows = {s: [(x, *self.state(r["tenant"], s, x, r)) for x in self.within(r["tenant"], s, t - 9999, t)] for s in selected}
            if any(allowed and (not owed or len(set(allowed)) > 1) for w in windows.values() for _, allowed, owed in w):
                continue
            want = evaluate(r["expr"], {s: [(x, allowed[0]) for x, allowed, _ in w if allowed] for s, w in windows.items()}, t)
            got = {s: v for (s, x), v in shown.items() if x == t}
            same = want.keys() == got.keys() and all(math.isclose(v, got[s], rel_tol=1e-11) for s, v in want.items())
            self.check("G6 Q4" + " S9" * (r["match"]["__name__"] == "spent_total"), same, r, f"{r['expr']} is wrong", lambda: f"at {t}: {got}, and not {want}")

    def items(self):
        puts, origins = collections.defaultdict(lambda: collections.defaultdict(list)), collections.defaultdict(list)
        for p in self.of["put"]:
            kind, name = p["item"].split("/")
            puts[p["tenant"], kind][name].append(p)
            origins[kind, p["value"]].append(p)
            p["by"] = p["t1"] if done(p) and not p["excused"] else NEVER  # It had taken effect by then.
            if p["t0"] > self.dead.get(p["tenant"], NEVER):
                self.check("D4 D6", not done(p), p, f"a {kind} with a deleted tenant's token was acknowledged")
            elif p["t1"] < self.dying.get(p["tenant"], NEVER) and p["status"] > 0:
                self.check("A3 G4", done(p) or p["status"] in (404, 412, 503), p, "a good change got an error that is not retried", f"{p['item']} {p['status']} {p.get('error')}")
        for g in self.of["get"]:
            for name, v in g["items"] if not g.get("restored") else ():
                if len(origins[g["of"], v]) == 1:
                    origins[g["of"], v][0]["by"] = min(origins[g["of"], v][0]["by"], g["t1"])
        ids = {"rule": "G4 R1", "dashboard": "G4 O11", "silence": "G4 P1", "pager": "G4", "setting": "O10", "rejected": "O10"}
        for g in self.of["get"]:
            kind, shown, alive = g["of"], dict(g["items"]), g["t1"] < self.dying.get(g["tenant"], NEVER)
            mine, promise = puts[g["tenant"], kind], "D14" if g.get("restored") else ids[g["of"]]
            strangers = [n for n, v in shown.items() if not any(p["value"] == v for p in mine.get(n, ())) and self.foreign(g, f"{kind} {v}", origins[kind, v])]
            if alive and g["status"] > 0:
                self.check("A3 G8", g["status"] in (200, 404, 412, 503), g, "a read failed, and not with 503", f"{kind} {g['status']} {g.get('error')}")
            if alive and self.sound(g) and not self.onset(g):
                self.check("G7", g["current"] or "send at most" in g.get("error", ""), g, f"no current {kind}, with a majority", f"{g['status']} {g.get('error')}")
            if not g["current"] or not alive or kind in ("setting", "rejected") and not g.get("restored") and not self.sound(g, after=0):  # Settings have no mark.
                continue
            self.check(promise, len(shown) == len(g["items"]), g, f"a {kind} is listed twice", lambda: str(g["items"]))
            for name in [g["name"]] if g["name"] else set(mine) | set(shown):
                v, tries = shown.get(name), [p for p in mine.get(name, ()) if p["t0"] < g["t1"]]
                if name in strangers:
                    continue
                same = [p for p in tries if p["value"] == v and (done(p) or doubtful(p))]
                newest = max((p for p in tries if p["by"] < g["t0"]), key=lambda p: p["t0"], default=None)
                detail = lambda: f"{name} is {v}, though {newest and newest['value']} was saved {newest and g['t0'] - newest['by']:.3f} s before" if newest else f"{name} is {v}"
                if not same and v is not None:
                    self.check(promise, False, g, f"a {kind} has a value that was refused or never sent", lambda: f"{name} is {v}: {[p['status'] for p in tries if p['value'] == v]}")
                elif newest and not any(p["t1"] >= newest["t0"] or p["status"] == 0 or p["excused"] for p in same):
                    late = v is not None and any(p["status"] == 503 and p["by"] > newest["t0"] for p in same)
                    where = "" if g.get("restored") or late else ", at a node with no fault" if self.sound(g, after=0) else ", during a fault"
                    self.check(promise, False, g, f"a {kind} that had been answered with 503 replaced a later one" if late else f"an unmarked {kind} is out of date{where}", detail)
                else:
                    self.judged.update(promise.split())
        winners = collections.defaultdict(list)
        for p in self.of["put"]:
            if p["etag"] and p["by"] < NEVER and not any(p["t0"] < x["t1"] for x in self.of["loss"]):
                winners[p["tenant"], p["item"], p["etag"]].append(p)
        for ps in winners.values():
            self.check("O11", len(ps) == 1, ps[-1], "two saves from one version of a dashboard both took effect", lambda: str([(p["value"], p["status"]) for p in ps]))

    def tokens(self):
        revoked = {r["id"]: r for r in self.of["revoke"] if r["status"] != -1}
        for u in self.of["use"]:
            r = revoked.get(u["id"])
            if u["status"] > 0 and (not r or u["t1"] < r["t0"]):
                self.check("A3", u["status"] not in (401, 403), u, "a good token was refused for good", u.get("error"))
            elif r and done(r) and u["t0"] > r["t1"] + (1 if self.calm(r["t0"] - 10, u["t1"]) else 10) and self.sound(dict(u, t0=r["t0"]), after=0):
                self.check("A4", not done(u), u, "a revoked token works at a node with no fault", f"{u['t0'] - r['t1']:.1f} s later")

    def usage(self):
        seen = collections.defaultdict(list)
        uncounted = {c["tenant"] for c in self.of["call"] if c["path"].startswith("/datadog")}  # The record lacks their points.
        for u in self.of["usage"]:
            for row in u["data"]:
                name, promise = row["tenant"], "L8" if u.get("by_hour") else "L7"
                if row["complete"] and name in self.points and not self.of["loss"]:
                    for k in ("points", "writes", "refused_writes", "queries"):
                        before = max((x[k] for t, x in seen[name, promise] if t < u["t0"]), default=0)
                        self.check(promise, row[k] >= before, u, "a total of usage went down", f"{name} {k}: {before}, then {row[k]}")
                    most = sum(len(w["points"]) for w in self.of["write"] if w["tenant"] == name and w["t0"] < u["t1"] and w["status"] not in (-1, 503))
                    self.check(promise, row["points"] <= most or name in self.caps or name in uncounted, u, "usage is too high", f"{name}: {row['points']} of {most}")
                    seen[name, promise].append((u["t1"], row))

    def alerts(self):
        for out in self.of["outputs"]:
            tenant, written = out["tenant"], dict(out["data"])
            groups = {g["name"]: g for g in self.of["group"] if g["tenant"] == tenant}
            hosts = {s: ts for s, ts in self.points[tenant].items() if s.startswith("sig_x")}
            ticks = {name: [t for t, _ in written.get("tick:" + name, ())] for name in groups}
            at = lambda t: dict(tenant=tenant, t0=t / 1000, t1=t / 1000)
            seen = lambda s, t, span: [hosts[s][x][0][0] for x in self.within(tenant, s, t - span + 1, t)]
            own = lambda s: ";" + s.split(";", 1)[1]
            hot = lambda t: {own(s) for s in hosts if seen(s, t, 2000)[-1:] > [5]}
            count = lambda dc, t: sum(len(seen(s, t, 4000)) for s in hosts if f"dc={dc};" in s)

            def thin(t):
                last = [x for x in ticks["plain"] if x <= t][-1:]
                return {";dc=" + dc for dc in ("d0", "d1") for x in last if 0 < count(dc, x) < groups["plain"]["hosts"] * 2}
            rules = [("plain", "Hot", hot, 4000, 6000), ("offset", "HotBefore", hot, 2000, 4000), ("reader", "Thin", thin, 0, 4000),
                     ("plain", "Dead", lambda t: {own(s) for s in hosts if seen(s, t, 60000) and not seen(s, t, 3000)}, 0, 0),
                     ("reader", "HotSoon", lambda t: hot(t + 3000), 0, 0)]
            for name, ts in ticks.items():
                self.check("G11 R3", all(b - a == 2000 for a, b in zip(ts, ts[1:])), out, "a window was skipped, or is off its schedule", name)
                self.check("R16", ts and ts[-1] / 1000 > out["t0"] - 40, out, "a group has not caught up", name)
                self.check("R5", not ts or ts[0] / 1000 + 7 * (name == "offset") >= groups[name]["t0"], out, "a group was evaluated for a time before it was made", name)
            for dc in ("d0", "d1"):
                recorded = dict(written.get("dc:points;dc=" + dc, ()))
                for t in ticks["plain"][:-1]:
                    self.check("B11 R3", recorded.get(t, 0) == count(dc, t), at(t), "a window was evaluated with points missing", f"{dc} {t}: {recorded.get(t)} of {count(dc, t)}")
            pages = [p for p in self.of["page"] if p["labels"].get("tenant") == tenant]
            for p in pages:
                if p["labels"]["alertname"] in ("Inhibited", "Silenced"):
                    self.check("P8" if p["labels"]["alertname"] == "Inhibited" else "P1", False, p, "a muted alert paged", str(p["labels"]))
            if any(s.startswith("ALERTS;alertname=Silenced") for s in written):
                self.judged.update(["P1", "P8"])
            for group, alert, holds, wait, keep in rules:
                if len(ticks[group]) < 2:
                    continue
                states, spells = replay(ticks[group][:-1], holds, wait, keep)
                ids = "R2 R6" + " R4" * (group == "reader")
                got = {(t, s[s.index(";alertstate=") + 12:]) for s, vs in written.items() if s.startswith(f"ALERTS;alertname={alert};") for t, _ in vs if t < ticks[group][-1]}
                for t, state in sorted(got | states):
                    self.check("B11 G12 " + ids, ((t, state) in got) == ((t, state) in states), at(t), "ALERTS is not what the hosts measured", f"{alert} {state} at {t} is {'extra' if (t, state) in got else 'missing'}")
                for to in groups[group]["to"]:
                    self.pages([p for p in pages if p["to"] == to], spells, alert, to, ticks[group][-2], at)

    def pages(self, pages, spells, alert, to, through, at):
        fired, resolved = collections.defaultdict(list), {}
        recovered = max((f["t1"] for f in self.of["fault"] if f["name"] == "recover"), default=0)
        listed = {spell for spell in listed_spells(pages, alert) if spell[1] <= recovered}
        for p in [p for p in pages if p["labels"]["alertname"] == alert]:
            spell = (key("", **{k: v for k, v in p["labels"].items() if k in ("dc", "host")}), millis(p["starts"]))
            firing = p["state"] == "firing" if to == "hook" else millis(p["ends"]) / 1000 > p["t0"] + 3600
            if spell[1] > through:
                continue
            self.check("B1 B11 G10 R8", spell in spells, p, "a false page", f"{alert} {spell} to {to}")
            if firing:
                self.check("G11 R8", spell not in resolved or not self.calm(p["t0"] - 30, p["t0"]), p, "an alert fired again after its resolution", f"{alert} {spell} to {to}")
                if to == "hook":
                    self.check("P3", not fired[spell] or not self.calm(fired[spell][-1]["t0"] - 5, p["t0"]), p, "a notification came twice with no fault", f"{alert} {spell}")
                fired[spell].append(p)
            elif spell in spells:
                resolved[spell], end = p, millis(p["ends"])
                self.check("G10 R10" + " P4" * (to == "hook"), end == spells[spell] or (spells[spell] is None and end > through), p, "a resolution has the wrong time", f"{alert} {spell} to {to}: {end}, not {spells[spell]}")
        for spell, end in spells.items():
            if end and (spell[0], spell[1] // 1000, end // 1000) in listed:
                self.judged.update(["G11"])
            elif end and end < through - 20000 and (to != "hook" or end - spell[1] >= 4000):
                told, over = fired.get(spell), spell in resolved
                if to == "hook":  # Spells that reach a pager together are one incident at its receiver, which stays open for them all.
                    since = max((s[1] for s in resolved if s[0] == spell[0] and s[1] < spell[1]), default=0)
                    told = any(s[0] == spell[0] and since < s[1] <= spell[1] and fired[s] for s in fired)
                    told = told or self.replaced(spell, spells, fired, resolved)
                    over = any(s[0] == spell[0] and s[1] >= spell[1] for s in [*resolved, *fired] if s != spell or over)
                self.check("G11 " + ("P2 P5" if to == "hook" else "R9"), told, at(spell[1]), "a page was missed", f"{alert} {spell} until {end} to {to}")
                self.check("R10", over or not told, at(end), "an alert was never resolved", f"{alert} {spell} to {to}")

    def replaced(self, spell, spells, fired, resolved):
        """A pager without a majority cannot flush. If the alert's next spell reaches it first, the page that was owed has that one's start, as in Alertmanager.
        So the outage must have been long enough for that, the page must have come by its end, and its resolution too must have been sent.
        And nothing may show that the page could have gone out before the outage: neither a calm cluster, nor word of that window or a later one."""
        after = min((s for s in spells if s[0] == spell[0] and s[1] > spell[1]), default=None)
        if not fired.get(after) or after not in resolved or spell in resolved or self.calm(spell[1] / 1000 - 30, spell[1] / 1000 + 5):
            return False
        heard = [ps[0]["t0"] for s, ps in fired.items() if ps and s[1] >= spell[1]] + [p["t0"] for p in resolved.values() if millis(p["ends"]) >= spell[1]]
        return any(f["majority"] and f["t0"] <= min(heard) and f["t0"] + (after[1] - spell[1]) / 1000 <= fired[after][0]["t0"] <= f["t1"] for f in self.of["fault"])


def millis(text):
    return round(datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def listed_spells(pages: list[dict], alert: str) -> set[tuple[str, int, int]]:
    """Gives the labels, and the seconds of the start and the end, of an alert's spells that a report has named."""
    reports = [p["spells"] for p in pages if p["labels"]["alertname"] == "TidemarkRecovered"]
    lines = re.findall(rf'(\S+) to (\S+) {{alertname="{alert}"(.*)', "\n".join(reports))
    return {(key("", **dict(re.findall(r' (dc|host)="(.*?)"', labels))), millis(start) // 1000, millis(end) // 1000)
            for start, end, labels in lines}


def replay(windows, holds, wait, keep):
    """Prometheus's alerts. Gives the state of each at each window, and each spell's start and end."""
    active, states, spells = {}, set(), {}
    for t in windows:
        true = holds(t)
        for labels in true:
            active.setdefault(labels, {"since": t, "fired": None})["false"] = None
        for labels, a in list(active.items()):
            if labels not in true:
                a["false"] = a["false"] or t
                if not a["fired"] or t - a["false"] >= keep:
                    if a["fired"]:
                        spells[labels, a["fired"]] = t
                    del active[labels]
                    continue
            if not a["fired"] and t - a["since"] >= wait:
                a["fired"], spells[labels, t] = t, None
            states.add((t, ("firing" if a["fired"] else "pending") + labels))
    return states, spells


def extrapolate(ps, t, counter, window=10000):
    if len(ps) < 2:
        return None
    change = ps[-1][1] - ps[0][1] + sum(a[1] for a, b in zip(ps, ps[1:]) if counter and b[1] < a[1])
    span = (ps[-1][0] - ps[0][0]) / 1000
    gap = span / (len(ps) - 1)
    before, after = [d if d < gap * 1.1 else gap / 2 for d in ((ps[0][0] - t + window) / 1000, (t - ps[-1][0]) / 1000)]
    if counter and change > 0 and ps[0][1] >= 0:
        before = min(before, span * ps[0][1] / change)
    return change * (span + before + after) / span


def evaluate(expr, windows, t):
    def one(name, s, ps):
        vs = [v for _, v in ps]
        if name == "increase" and "__temporality__" in s:
            return sum(vs)
        if name in ("rate", "increase", "delta"):
            v = extrapolate(ps, t, name != "delta")
            return v / 10 if name == "rate" and v is not None else v
        if name == "irate":
            return None if len(ps) < 2 else (vs[-1] - vs[-2] * (vs[-1] >= vs[-2])) / (ps[-1][0] - ps[-2][0]) * 1000
        return {"resets": sum(b < a for a, b in zip(vs, vs[1:])), "changes": sum(b != a for a, b in zip(vs, vs[1:])),
                "avg_over_time": sum(vs) / len(vs), "max_over_time": max(vs)}[name]

    def each(name):
        values = {";" + s.split(";", 1)[1]: one(name, s, ps) for s, ps in windows.items() if ps}
        return {s: v for s, v in values.items() if v is not None}
    if expr in ("sum", "relabel"):
        sums = collections.defaultdict(float)
        for s, v in each("rate").items():
            sums[";dc=" + labels_of(s)["dc"] if expr == "sum" else ";z=z" + labels_of(s)["dc"][1:]] += v
        return dict(sums)
    if expr == "quantile":
        return {"": statistics.median(each("increase").values())} if each("increase") else {}
    if expr == "ratio":
        return {s: v / each("avg_over_time")[s] for s, v in each("rate").items()}
    if expr == "engine":
        return {f"{s};z={labels_of(s)['dc']}-{labels_of(s)['host']}": v for s, v in each("irate").items()}
    return each(expr)


def load(path):
    with open(path) as f:
        return [json.loads(line) for line in f if line.endswith("\n")]


def report(judge):
    order = lambda p: (p[0], int(p[1:]) if p[1:].isdigit() else 0)
    bad = {p for ids, _ in judge.broken for p in ids.split()}
    lines = [", ".join(f"{len(v)} {k}" for k, v in sorted(judge.of.items()) if v),
             "held: " + " ".join(f"{p}({judge.judged[p]})" for p in sorted(set(judge.judged) - bad, key=order))]
    for (ids, why), cases in sorted(judge.broken.items()):
        lines += [f"BROKEN {ids}: {why} ({len(cases)} times)"] + ["    " + c[:520] for c in cases[:3]]
    return "\n".join(lines)
