# Whose connection is closed?

Date: 2027-01-01. Status: current.

**Problem.** Anyone who could reach a node could freeze every tenant's alerts. The node counted connections, closed the stalest at its limit, and then had to assume that it had turned a real sender away, so all watermarks froze.
A write with a made-up token did the same if its client hung up during the look-up. And a connection was counted as 32 KiB whatever it held.

`TestHostileConnectionsCostOtherTenantsNothing` attacks a real node with `--memory 192MiB`. One run of each attack:

| Attack | Before | After: most MiB resident, most open files |
|---|---|---|
| Made-up tokens, hanging up | Watermarks froze | 35, 155 |
| 600 connections with unfinished headers | Watermarks froze | 163, 256 |
| 3,000 silent connections | Watermarks froze | 71, 2,062 |
| Junk on the peer port, two rounds of 3,000 | 201 MiB and 6,014 files | 52, 271 |
| A tenant's 3,000 unfinished writes | Watermarks froze | 122, 2,036 |
| A tenant's 300 unfinished queries of 900 kB | 382 MiB | 169, 80 |

**Options.** Only the last was built.

1. *Stop accepting at the limit.* The attacker then decides who gets in, and health checks fail too.
2. *Keep evicting, and stop freezing.* A real request that lay unread on the closed connection would be lost unseen, and its sender could be paged for it.
3. *Limit each address.* Behind a load balancer all senders have one address.
4. *Evict only what cannot hide a write.* The listener [already knows](unread-requests.md) which connections may hold an unseen request, so it never closes those. An eviction then needs no freeze.
   It charges each connection for what its client makes it hold, and takes from the tenant or the strangers' address that holds the most.

A token is now signed and names its tenant. A node that cannot reach the catalog can still tell a new token from a made-up one, and holds that one tenant. Ignoring the hang-up alone would have left every watermark open to strangers during an outage of the catalog.

## What the first version missed

It passed that test, whose attackers connect once. A throw-away attacker that reconnects at once found more. Meanwhile another tenant wrote and read its watermark on new connections. The node had 256 MiB and four processors,
and lateness was 1 s, so a healthy watermark is about 2 s old. Each figure is the oldest watermark in one run of 10 s on a shared machine.

| Attack | First version | Cause | Now |
|---|---|---|---|
| 12,000 silent connections | 12.7 s, frozen | A heartbeat waited for the accept queue to be under half full, and a client with more connections than the budget keeps it full. | 2.4 s |
| 12,000 stalled bodies without a token | 12.2 s, frozen | The same | 2.6 s |
| A tenant's 12,000 idle connections | 11.0 s | The same | 2.7 s |
| A tenant pipelines requests on 2,000 connections | Frozen | Each goroutine could run for its full 10 ms. It now yields between requests. | 2.2 s |
| A tenant formats 200 kB queries on 500 connections | Frozen | Parsing came before every queue. A tenant now has a few parsed at a time. | 2.1 s |
| 600 connections with 140 kB of headers, on 2 GiB | 5.9 s | Parsing took the processors. Long headers are now read slowly while there are many strangers. | 3.1 s |

A full accept queue is a real trade-off, because the kernel may then be dropping real senders that nobody sees. Freezing is safe, but gives a stranger the switch. So the node looks at who opened the recent connections.
If many tenants did, it is overloaded and sends no heartbeat, as before. If one did, that tenant is held. If strangers did, nothing is, unless [the queue stays full](bugs/h18-a-full-accept-queue.md).

**Still open.** During such floods a new connection waited for up to 2.5 s, and one of 28 requests timed out after 5 s. With TLS, 3,000 reconnecting clients with long headers still used up the processors and froze the watermarks;
that was measured before long headers were slowed, but on a node of that size TLS hides them until they are refused anyway. Both need a limit on the rate of connections in front of the node, though [handshakes from one address](second-attack.md#handshakes) have since been limited.

## Writes that were larger than they counted

A histogram counted as one point whatever its size. It now counts as one for every 16 bytes, as do labels beyond 4 KiB in a series, and new metadata counts as one for each metric.
Looking for the same trick in compression found that a zstd frame of 10 bytes made the decoder allocate the 32 MiB window that it announced. The body is now decoded straight into memory that has been charged for.

With 200 connections of compression bombs, huge lines, labels or histograms in each format, a node of 256 MiB peaked at 190 to 243 MiB. That is closer than we would like. With histograms it first touched 256, until their buffer was made to grow by doubling.

## An evicted connection slept on its headers

That test once failed in CI with 195 MiB resident of 192, under unfinished headers. d4e525f4 reached 220 in one run of four. An evicted connection is no longer charged, but its reader was still in the pause of 100 ms that follows long headers, and held all that it had parsed.
The pause now ends with the connection. In 26 runs of each, side by side on crowded cores, the most that was resident was 159 to 210 MiB before, and 158 to 167 after. The collector's own limit is about 160. The test is unchanged.
