# Letting in the agents that teams already run

Date: 2027-01-08. Status: current, but the gate below `net/http` has been replaced by [a server of our own](a-server-for-grpc.md).

**Problem.** A trial with real clients found whole teams shut out. OpenTelemetry's default transport, gRPC, got a parse error, and Datadog's clients got 404.
Dashboards written for Prometheus's names for OTLP were empty. And Telegraf's strings were dropped without any trace that a tenant could find.

## Strings

A 400 for each flush hid real errors, and a silent 204 hides why a series is missing. So strings are counted in the tenant's usage, which is replicated, and the first 32 names of a request get a line of help in the metadata.
That is where someone looks who misses a metric, and it needed no new store. A node's own counter with a label for each tenant was rejected: tenants cannot read it, and it would have 30,000 series.

`/admin/usage` has every node report to every partition first. A tenant must not be able to set that off, so its own route reads what has been reported.

## Translating names

The names come from Prometheus's own library. Translation is many to one: `a.b` and `a_b` both become `a_b`, and two deltas would then add up without an error.

| Option | |
|---|---|
| A label with the name as it was sent | Nothing can merge. But `a / b` then matches nothing, which breaks the dashboards that translation is for |
| Refuse a request that has both spellings | It refuses a Collector that relays an old and a new release of one program, whose series differ in `instance` |
| **Refuse a series whose labels equal those of an earlier one of the request, if its names were spelt otherwise** | Chosen. It costs a hash of each series, and only tenants that translate pay it |

Across requests, a new spelling may be a rename, so it gets a warning, from a table of 8 MiB at each node. Two senders with equal resources that never meet at one node still merge unseen. Only a replicated register of names would end that.

Promoting only some attributes merges series too: two pods without `service.instance.id` differ in nothing that is left, and their counters interleave. Here such a resource gets an `instance` that is a hash of what it loses.

## gRPC

**A heartbeat must not pass a request that lies unread.** With HTTP/1, a connection whose reader comes back for more has no such request. An HTTP/2 reader starts a goroutine for each request and reads on, so that no longer holds. These were weighed on paper, and only the last was built:

| Option | |
|---|---|
| gRPC's own server, whose tap runs in the reader | It reads and decompresses each message whole before the handler runs, outside the node's memory budget, and needs a second copy of authorization |
| Count headers and handlers, and wait until the counts are equal | A client that never pauses keeps them apart, and stops the node's heartbeats |
| A server of our own on `http2.Framer` | Flow control and HPACK's limits are a library's job |
| **A gate below `net/http` that stays shut after a request's headers until it is seen** | HTTP/1's invariant holds again, so catching up and evicting are unchanged |

The gate has since given way to [a server of our own](a-server-for-grpc.md), for its cost. It also watched what the server wrote, since that may reset or answer a stream without calling the handler. A request's headers can lie behind other requests' bodies, so the socket's buffer is fixed at 256 KiB, which bounds how much must be read to be sure of them.

**A gRPC sender stays on one node,** and a TCP balancer adds no header. It would be taken for a sender that knows only that node, and be awaited whenever the node is away. So a call that names the host of `--external-url`, at any port, counts as balanced.
In a rolling restart the watermarks of a real SDK and Collector then stay 16 s behind, as in good health. Without that rule they fell 106 and 117 s behind (one run each).

## Datadog's forwarder

Its source shows three habits that no other sender has. StatsD's points arrive up to 25 s old. One failure blocks the whole endpoint, and after each backoff only the *newest* request is tried. And a success takes back just two of up to six errors, so the oldest points come three backoffs after the outage.
`test/sim/alerts/datadog_test.go` has a model of it, judged against what the hosts had really measured.

| Lateness and horizon | Result |
|---|---|
| 15 and 90 s, the defaults | The watermark passes unsent points within 26 s, before any fault |
| 30 and 90 s, or 45 and 90 s | False pages after an outage of three minutes |
| 45 and 180 s | A killed node, a balancer that is down and all nodes down pass 25 seeds each, and a cut link 20 |

Longer terms for just these senders would spare the tenant's other alerts 30 s. But every reader and every wait takes one lateness from the tenant, and a lost node is awaited without any request to go by. So the Agent's first write raises the tenant's settings, by an ordinary change of the catalog. That needs no new format, shows in `tenant show` and is in backups.

**The wrong guess was that longer terms would do.** With one Agent over the series limit, the watermark passed its points in 8 of 20 seeds, and in 3 of 20 when its uploads broke off. A failure holds at the failed request's own points, and other senders renew that hold by repeating the request.
Here each failure was of a newer request, so the first hold ran out. Now each failure is also reported as a try of one unread request that stands for the sender's whole queue, which the partitions already knew how to prolong. Both stories pass those 20 seeds.
At first Agents that shared an address shared that hold, which [paged falsely](bugs/f1110-two-failing-agents-at-one-address.md).

A sketch's bins are 1.56% wide. Schema 6, of 1.09%, is the coarsest that keeps them apart, so a value is off by 0.78% and 1.09% at most.

## Cost

`BenchmarkCost` in `test/agents` has 200 hosts of 100 to 900 series write to three nodes, and reads the nodes' processor time. These are three runs on two cores of a machine with a load of 40 to 60. The target was 1.5 times remote write, and only plain gRPC meets it.

| Protocol | ns a point | Median over remote write's |
|---|---|---|
| Remote write, snappy | 1,113, 1,382, 1,314 | |
| gRPC, gzip | 1,825, 1,730, 1,818 | 1.38 |
| The same, translated | 2,469, 2,506, 2,404 | 1.88 |
| Datadog's gauges, protobuf and zstd | 1,696, 2,322, 2,084 | 1.59 |
| Its counts, which are stored as tallies | 2,853, 3,092, 3,309 | 2.35 |
| Its gauges in JSON | 2,932, 2,039, 2,257 | 1.72 |
| Line protocol with one field a line, gzip | 2,693, 2,244, 1,696 | 1.71 |

| Change | Before | After |
|---|---|---|
| JSON walked in place, for `encoding/json` (5d55d297) | 4,944, 6,030, 5,666 | 2,148, 2,458, 2,547 |
| Translated series take OTLP's shortcut | 2,707, 2,445, 2,520 | As above: within the noise |
| The map of a request's deltas is sized at once | 3,136, 2,962, 3,643 | As above: within the noise |
| Tags are placed as they come, and seldom sorted. Decoding alone, and later than the table above | 562, 558, 606 | 518, 499, 485 |

A quarter of decoding a translated series is one cache miss, in the table of spellings. A count is grouped, encoded and stored as a tally, which remote write has no need of.

## With the real clients

`make check-agents` runs the Python SDK 1.46 over gRPC, the Collector 0.165, both of Datadog's Python clients, three of its forwarders (0.87), and Telegraf 1.38.4 as the relay. They write through HAProxy to three nodes with default settings.
One node is killed, or each is restarted in turn, or all three are down for 150 s. The whole Agent is no module, so its aggregator is a stand-in. The Python clients of Datadog do not retry, so the test's program does.
