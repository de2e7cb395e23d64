# The journal

One page for each key decision: the problem and how we knew, what was tried and with what numbers, why one way won, and what went wrong.
A design that lost was committed before it was removed, and its page gives the hash. Most figures here were taken on a shared machine, to choose between
two designs; the ones to quote are in [docs/benchmarks.md](../docs/benchmarks.md).

*The stand-in* is the load that stands in for a production fleet, and that `tidemark bench` makes by default: 1,000 tenants, 5 million series,
300,000 points a second, 15,000 rules and 50 queries a second.

**The shape**

- [One program, one Raft log for each partition](shape.md)
- [The baseline](baseline.md), which all later figures are measured against
- [A transport of our own](transport.md)
- [Six ways to ask several replicas, and then one](asking-replicas.md)
- [Fewer cores at the stand-in](cores.md)

**Never page on late data**

- [Watermarks: waiting for data that is still in the agents](watermarks.md)
- [Requests that a starved node has not read](unread-requests.md)
- [Paging for a breach that is already over](paging-after-an-outage.md)
- [Rules that read rules](rules-that-read-rules.md)
- [Scheduling 400,000 rules](scheduling-rules.md)
- [Templates that can't take a node down](bounded-templates.md)

**Never lose a point**

- [One host for 512 logs](log-host.md)
- [A leader on a bad link](slow-links.md)
- [Disks that forget, and replicas that start over](forgetful-disks.md)
- [From a request to a log entry](batching.md)
- [Limits and fair shares before the log](limits.md)
- [What a surge of writes does to readers](peak-ingest.md)
- [More writes than it can take, and a limit on memory that holds](overload.md)

**Never answer short**

- [Reads that need no leader](leaderless-reads.md)
- [Reads that ask a majority, not a leader](probe-or-read-index.md)
- [Hedging on silence](hedging.md)
- [PromQL where the data is](push-down.md)
- [Large queries give way](query-floods.md)

**Storage**

- [Decimal chunks against XOR](chunks.md)
- [Where the last hour lives](the-last-hour.md)
- [One index for a node, and an archive for the rest](series-index.md)

**The cluster**

- [Who is a node, and where replicas go](membership.md)
- [Widening a tenant without moving data](widening.md)
- [What grows with the cluster](scale.md)
- [A backup is files, a restore is writes](backups.md)

**Adoption**

- [OTLP and line protocol](other-formats.md)
- [Where metric metadata lives](metadata.md)
- [A UI that shows how far to trust it](web-ui.md)

**How we know**

- [Fault testing: how the promises are checked, and what the checks found](fault-testing.md)
- [The log's simulation, and what it found](simulation.md)
- [Simulating the way from agent to page](alert-simulation.md)
- [Fault tests that were changed after they failed](changed-fault-tests.md)
- [Races and limits, mended late](late-fixes.md)
- [A crash in the race detector that was not bad luck](fake-time-and-races.md)
- [A benchmark that checks every answer](benchmarking.md)
