"""Steps that many stories share."""
import json, threading
from urllib.parse import urlencode
from cluster import now, until
from load import DAY, Tenant, key


def ms():
    return int(now() * 1000)


def sure(attempt, seconds=60):
    assert until(lambda: attempt().ok, seconds), "a request never succeeded"


def born(c, name, life, **settings):
    tenant = Tenant(c, name, f"{name}#{life}", **settings)
    c.record.add("born", tenant=tenant.id)
    return tenant


def die(tenant, node):
    sure(lambda: tenant.add("die", node.call("DELETE", "/admin/tenants/" + tenant.name, timeout=30)))


def fill(tenant, node, mark):
    sure(lambda: tenant.write(node, [[key("data_x", host=f"h{i}", mark=mark), ms(), 1.0] for i in range(8)]))
    for item in ("pager/config", "dashboard/" + mark, "rule/" + mark, "silence/" + mark):
        sure(lambda: tenant.put(node, item, mark))


def look(tenant, node):
    tenant.read(node, "points", {}, ms() - DAY, ms())
    for kind in ("dashboard", "rule", "silence"):
        tenant.get(node, kind)


def together(*calls):
    threads = [threading.Thread(target=f) for f in calls]
    [t.start() for t in threads]
    return lambda: [t.join() for t in threads]


def holders(c, tenant):
    """The nodes that hold the tenant's first partition, its leader first, and the others."""
    first, ids = c.must("GET", "/admin/tenants/" + tenant.name).json()["partition_ids"][0], c.ids()
    p = c.must("GET", "/admin/partitions").json()[first]
    inside = sorted((n for n in c.nodes if ids[n] in p["replicas"]), key=lambda n: ids[n] != p["leader"])
    return inside, [n for n in c.nodes if n not in inside]


def recorded(run, kind):
    with open(run.record.file.name) as f:
        return [e for line in f if line.endswith("\n") and (e := json.loads(line))["kind"] == kind]


def ask(tenant, node, path, **params):
    """Gives a complete answer to a query that the judge has no model of, and records it."""
    answers = []
    url = f"/api/v1/{path}?" + urlencode({**params, "partial_response": "false"})
    sure(lambda: answers.append(tenant.call(node, "GET", url)) or answers[-1])
    return tenant.add("answer", answers[-1], url=url, body=answers[-1].text[:20000]).json()
