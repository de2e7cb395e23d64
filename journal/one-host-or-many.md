# One host, or a site of many?

Date: 2027-01-09. Status: current.

Area: Late data

## The problem

One host's silence is its page, and a site's is awaited. We told them apart by the names in labels, and mended that five times: [T316](bugs/t316-a-site-whose-hosts-share-an-instance.md), [T495](bugs/t495-a-host-that-reports-its-pods.md), [T860](bugs/t860-hosts-with-pods-pass-for-one.md), [T861](bugs/t861-one-hosts-labels-pass-for-a-site.md) and [T1141](bugs/t1141-one-host-of-a-fleet-becomes-a-site.md). A name does not say whether it is a machine's, a container's or a gateway's, so each mend only moved the mistake.

## The design

Some metrics state what a name is. `heartbeat/machine_facts.go` keeps those facts for each source. Sites use only the first, within one request that ends no system with a stale marker.

| The fact | What follows |
|---|---|
| Two targets report a system, by one kind of exporter | They are two machines, whatever their names and jobs |
| A system exporter answers at a name, or a label for hosts has it | The name is a machine's, and its other ports are that one's exporters |

A fact overrules the names. Without one, the names count as before, except that ports of an unknown name are several machines, as in 1a1dfa2e. Where two histories leave the same evidence, we wait and send a notice, since a false page is the worse fault. [T722](bugs/t722-hosts-that-differ-only-in-port-and-job.md) has the one exception.

## Options

Only the first was built.

| Option | For | Against |
|---|---|---|
| **Facts, and then names** | Fewer twins than names have | A list of metrics. It does nothing for senders without them |
| A sender that reports one system is one machine | Mends nearly all of T1141 and T861 | A Prometheus server or a Pushgateway with a node_exporter of its own, and forty hosts without, would page for all forty |
| Compare boot times | Knows one exporter under two names | Machines that start together have the same |
| Two systems from one address are a site, in any requests | Finds two agents behind a router | One's death doubles the other's pause, and would wait a retry horizon |

## The cost

A lone host with two exporters, no system exporter and no label for its name is awaited, as in 1a1dfa2e. So is one with two system exporters of one kind ([T1446](bugs/t1446-a-lone-host-with-two-exporters-is-awaited.md)). Each node learns the facts by itself, so a host may pass for several until a minute after the last node has had them. The series of a source of one machine are read once more, which was not timed.

## What went wrong

We had believed that a fact has no likely twin. An outside test found three.

| We took | But | Now |
|---|---|---|
| A target with a listed container's name for that container | Remote machines have such names too, and paged ([T1441](bugs/t1441-a-sites-machines-pass-for-containers.md)) | Undone. The code is in 9c7fefc0 |
| Another set of names for another system | An exporter may put a name on one metric ([T1440](bugs/t1440-a-lone-windows-host-is-a-site.md)) | Only names of one kind are compared |
| Two systems in one request for a site | A host can be renamed ([T1445](bugs/t1445-a-renamed-host-stays-a-site.md)) | Stale markers do not count. A backlog still does |
