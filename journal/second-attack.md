# Attacking the safety fixes afresh

Date: 2027-01-01. Kind: record. Status: current, but holding the readers of series that were left out has been replaced by [owing the window](owed-windows.md).

Someone who had written none of the fixes for [queries](sandbox.md), [connections](connections.md) and [rules](rule-limits.md) attacked them, and took up what their authors had left open.

## Alerts on series that were left out

Beyond 110% of `max_series`, a recording rule's new series are left out even if an alert reads them. In the scenario `short-inputs`, `load unless each` then paged for a healthy host,
and `worst > 5` resolved while the breach went on.

- **Storing them anyway** leaves no bound on a runaway rule.
- **Making the reader's group wait** would stop its unrelated alerts too, and would not help: the series stay missing from those windows.
- **Holding the reader while the writer shows an error** is wrong in both directions, because the two groups are at different windows and a range reaches back.
- **Chosen:** the writer's replicated state keeps the span of its short windows, which readers already fetch with its progress. An alerting rule that can see the span keeps its alerts and shows an error.
  A recording rule goes on, since stopping would end its series and page for that, but passes the span on.

The price is that one missing series holds an alert on all the others. A hold ends an hour after the last series was left out, or a range of a month and rules that read each other would stay held.

## Floods on real nodes

`TestFloods` starts three nodes with authentication, `--memory 256MiB` and two processors each. Some tenants send one kind of request without pause. Twice a second an honest tenant writes a new series,
reads it from another node, and must be paged for it. With no flood its slowest page takes 3.0 s. A node is killed when it passes its memory. To run them all:

    go test ./test/cluster -run TestFloods -v -flood.names . -flood.for 8s

Each row is one run of 8 to 30 s on a shared machine. The collector is allowed 85% of the limit, which is 218 MiB, so a figure near that is mostly garbage.

| Flood | Tenants, clients | Most MiB resident | Slowest honest page |
|---|---|---|---|
| Long label names in `count_values` and `label_join` | 6, 60 | 54 | 2.9 s |
| Slow patterns against long values | 6, 60 | 107 | 3.7 s |
| Queries that take minutes | 12, 120 | 93 | 3.0 s |
| Both kinds as rules | 6 | 137 | 3.0 s |
| Syntax trees that the client does not read | 6, 300 | 110 | 3.3 s |
| Errors that quote 300 kB | 6, 120 | 131 | 3.2 s |
| Lists of 36,000 label names | 3, 120 | 190 | 3.3 s |
| Invalid groups of 1 MB | 6, 64 | 207 | 3.2 s |
| 1,000 rules each with `$value` in a label, ten times a second | 6 | 121 | 3.7 s |
| Groups that read each other, replaced without pause | 6, 60 | 217 | 5.9 s |
| Compression bombs in three formats and three encodings | 6, 200 | 227 | 4.0 s |
| Histograms of 9,000 buckets | 6, 60 | 236 | 5.3 s |
| New series | 6, 30 | 217 | 3.0 s |
| Points in no order, and reads of them | 6, 30 | 236 | 3.8 s |
| Watermarks and lists of alerts | 6, 600 | 46 | 2.9 s |
| A random mix of the requests, half of them damaged | 6, 60 | 247 | 3.4 s |

The honest tenant was refused nothing in these, and the slowest request with a timeout of 1 s took 1.2. The last row is the fuzzer of HTTP; `-flood.seed` varies it. Its 247 MiB leave little to spare.

Six others broke through:

| Flood | Before | Cause, and what changed | After |
|---|---|---|---|
| 120 lists of metadata | Two nodes killed | It passed no admission and was encoded whole. It now counts as a query, and is sent in pieces. | 166 MiB, 4.2 s |
| 120 calls of `status/tsdb` | A node killed | Its tables were not counted. | 217 MiB, 2.8 s |
| Reading one series of 3 million points | Two nodes killed | A series was decoded whole, uncounted. A read now asks for memory as it passes 1 MiB. | 60 MiB, 3.3 s |
| New series with 240 kB of labels | The honest tenant was refused new series | Each counted as 1 kB, so nobody was a culprit until the node refused everyone. | 218 MiB, 2.9 s |
| Six tenants' groups of 10 MB | Two nodes killed | `max_rule_bytes` is for one tenant. The catalog now knows each node's memory, and gives rules two fifths of it. | 150 MiB, 3.0 s |
| Six tenants' alerts that never end | Two nodes killed | `max_alert_state_bytes` is for one tenant in one partition. All state now shares an eighth of a node. | 218 MiB, 3.6 s |

Two mistakes of our own. The floods of rules first passed because the attackers' lateness of 15 s was longer than the flood, so none of their rules had run.
And the first bound on alert state kept the memory but lost the honest tenant's pages: three leaders had granted the same room, and nothing was left. A tenant may now always have half of an equal share.

## The reserve

A rule that is crowded out of its tenant's memory waits for the reserve, which one rule holds at a time. Forty tenants saved three slow rules each, and the honest tenant's rule was given a subquery that needs a sandbox.
Some of its pages had not come 50 s after the flood, even with a queue that serves the least busy tenant first, since each window waited for an evaluation of a minute.

Cancelling the holder for a newcomer would let a stream of quick rules starve a slow, honest one. So the reserve has a second place, in which a rule may stay for one second, and every rule tries that first.
The slowest page then took 23.7 s, since each of the 120 hostile rules has its second there. A later run, with [the new scheduler](scheduler.md), gave 47.2 s. That is better than never, but not good.

Charging each tenant for its time in the reserve would not have helped, as we saw before building it. The delay comes in the first minute, when no hostile rule has run yet, and so every one of them has used less than the honest rule.
What tells them apart is that the honest rule has been seen to be quick. So a rule whose last evaluation took under a second now goes ahead of the others, four to one. The slowest page then took 4.6 s, in one run.
A rule that is new, or slower than a second, and is also crowded out, still waits as before.

## Handshakes

A throw-away client kept 3,000 TLS connections reconnecting to one node of two processors for 10 s, while an honest tenant used new connections from another address. A healthy watermark is 2 s old.

| The stranger | Before: oldest watermark, honest requests that failed | After |
|---|---|---|
| Sends long headers | 15.8 s and frozen, 29 of 60 | 3.9 s, none |
| Replays one recorded first message, which costs it nothing | 13.1 s and frozen, 9 of 60 | 2.9 s, none |

Queueing the handshakes would not help, because a heartbeat must wait for them. So an address whose handshakes keep authenticating nobody has most of its connections closed before they cost anything.
The first version (151d479), which the table measures, also did that to an address that tenants use, and held their watermarks. With the honest tenant at the stranger's address, 59 of its 60 requests failed, which is worse than the freeze.
Such an address is now spared, so behind a load balancer that passes TLS through, this flood still stopped every page for as long as it lasted.

No order of service mends that. With 3,000 clients and an RSA key, a handshake waits over 3 s on two processors, and an honest sender's can't be told from the others. So a sender may really be late, and the mistake was in how the node said so:
it sent no heartbeat, which stops all alerts. Now handshakes take turns on half of the processors, and a heartbeat that has waited a second for them goes out anyway and reports that senders may have been missed.
That is an ordinary [trouble](series-watermarks.md), so only alerts that lack data wait. In `TestAFloodOfHandshakesDoesNotStopPages`, with a lateness of 3 s, the page came 5.0 s after the breach in two runs with 3,000 clients, and 5.5 s in one with 12,000.
Before, the watermark had not moved after three minutes.

Without TLS, 12,000 silent connections that reconnect left the watermark 1.8 s old, and none of 57 honest requests failed, a third of them for `/metrics`. The slowest took 2.5 s. On the peer port they did nothing.
A node cannot keep a place in the kernel's accept queue for its operator, short of a second port.

## Left as it is

- **A halted replica still keeps its node from trimming the write-ahead log.** That lasts only if every replica of a partition halts, which no client can cause, since entries are checked before they are proposed.
  The log is then the only copy of acknowledged points. Freeing it means moving committed entries to another file, which is a new path for recovery to get wrong. Refusing writes at 4 GiB loses nothing, and an alert fires long before.
- **A group may have about 190 negated classes in its matchers**, which took 1.1 s to parse, and others' groups wait meanwhile. All 38 groups of kube-prometheus, with 234 rules, load.
  The largest has matchers of 448 steps, of the 200,000 allowed, and the slowest parsed in 5 ms.
