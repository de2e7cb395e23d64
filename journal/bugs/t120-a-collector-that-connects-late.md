# T120: after a long outage, a Collector over gRPC returns later than the retry horizon, and its host pages

Area: Late data

## How it showed

An outside test of real senders stopped HAProxy for three minutes. A Collector came back 93 to 119 s after it did, and its host had paged at 92 s. The manual listed the Collector as safe, with a longest silence of 45 s.

## The cause

That figure is the exporter's. Beneath it, gRPC waits between tries to connect: 1.6 times longer each time, up to 120 s and a fifth.

## The rule, and the fix

A sender that the manual calls safe is awaited until its worst moment. The partitions know which tenants write over gRPC ([T121](t121-collectors-that-keep-to-a-dark-node.md)). No pause of that backoff is longer than the outage has been. So after an outage of over 45 s, such a tenant's senders get as long again, up to 164 s, and 45 s for the exporter (`watermark/channel.go`).
That goes for every kind: the load balancer, all nodes, a sender's only node, or its site's link. Outages in a row count as one. The time is also counted as Tidemark's own failure where the outage was, for the gaps that an SDK leaves. That part has no test with a real SDK.

## The option that lost

The first plan was a `tenant.Pace`, as Datadog's Agent has, which would raise the tenant's horizon to 210 s at its first call. That is five lines. But every killed node would then delay that tenant's pages by 210 s, though a channel connects again at once, and the setting would outlast the sender.

## The cost

The delay is that of a host which dies as the outage ends. Each row is five seeds of the simulation.

| Outage | Early watermarks, before | After | Delay, before | After |
|---|---|---|---|---|
| The load balancer, 30 s | 0 | 0 | 83 to 84 s | 83 to 84 s |
| The load balancer, 100 s | 1 | 0 | 82 to 84 s | 138 to 143 s |
| The load balancer, 10 minutes | 5 | 0 | | 203 to 207 s |
| The load balancer, 5 minutes and then 20 s | 2 | 0 | 83 to 112 s | 202 to 203 s |
| All nodes, 5 minutes | 5 | 0 | | 203 to 205 s |

Tenants without gRPC wait as before. The fix needs cluster version 10.

## The test

`TestCollectorsThatConnectLateAfterAnOutageAreAwaited` has those rows.
