# T700: a site that sends only a shared delta is not awaited

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open** for sources that never write to the same node.

## Known issue

A site that only adds to a shared count is not awaited if no node gets both its requests and those of another source of that count, or for about a minute after it first writes to a node that has restarted. Sending the hosts' own series avoids both.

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

## The cost

Such a source that ends for good must be released, as a site must.

## The test

`TestASiteThatSendsOnlyASharedDeltaIsAwaited` was marked, and passes. `TestSourcesThatShareACountAtDifferentNodesAreAwaited` is marked. For that, a shard would have to remember which sources add to a series, which has not been tried.
