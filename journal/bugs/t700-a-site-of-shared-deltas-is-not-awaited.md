# T700: a site that sends only a shared delta is not awaited

Area: Late data

## How it showed

It was found while [T343](t343-a-shared-delta-looked-complete.md) was being fixed, by leaving the hosts' gauges out of that case. Shown: 2 of 2 runs on real processes.

1. Start one node with an Alertmanager.
2. Every 5 s, two senders post a Datadog count `orders` with the tag `service:shop` and no host. One has `X-Tidemark-Source: eu` and adds 50. The other has `us` and adds 70. They send nothing else.
3. After 55 s, add the alert `increase(orders[30s]) < 500`, with an interval of 5 s.
4. After 25 s more, let `us` queue its requests for 80 s, and then deliver them.

During the cut, `held_by` in `/api/v1/watermark` was empty, and the alert paged. Afterwards every window had 720.

## The cause

A silent source was awaited only if it had several hosts, and one series without a host counted as one machine. Nor did any series keep to that source, so nothing seemed to be missing.

## The rule, and the fix

A source that adds to a sum beside others is missed, whatever its hosts. From cluster version 10 on, an intake reports a named source that sends only deltas without a target as such, once it has had one of them from another source too ([T1147](t1147-a-lone-counter-waits-for-others-sums.md)). If it falls silent while an older source goes on, it is awaited for as long as the tenant has a shared delta.

The first two tries failed on real processes. A shared series changes source at every write, so the shard left it out of the count, and then the doubt was taken back as one about senders that go from node to node.

To count such a source as several hosts was simpler. But the death of a lone sender, which shares with nobody, would then page two hours late.

That left out sources that never write to the same node, and the first minute after a node's restart. Since [every named source is awaited](../a-name-is-believed.md), a lone sender pages late in any case. So the intake no longer looks for a second source, and reports each named sender of sums without a target as one that shares.

## The cost

Such a source that ends for good must be released, as a site must.

## The test

`TestASiteThatSendsOnlyASharedDeltaIsAwaited` was marked, and passes. `TestANamedSourceIsAwaitedForItsSumsOrElseForItsOwnSeries` has the first request at a fresh node, which was marked too.
