# F400: a site that was cut off soon after finalizing paged falsely

Area: Late data

[The promise check](../promise-check-at-version-9.md) upgraded three nodes from 8159ec6b behind HAProxy, and cut one site's vmagent off 30 s after finalizing. The tenant's two other sites went on. Nothing waited for that site, and it had eight false pages. The same cut in a new cluster had none.

## The cause

A silent source is awaited only if some series keep to it, and a series with a high roaming score keeps to none. At version 8 that score counts changes of node, so a load balancer takes it to its top of 15. At version 9 it counts changes of source, but it was carried over, and falls by only one with each write.
So for its first eight writes or so, a site had no series, and was taken to have moved. That is two minutes at an interval of 15 s, and eight at one of a minute. A tenant that fell silent as a whole was awaited, since that count ignores the score.

Our first guess was that the source was too young to be missed. That lasts only 20 s.

## The fix

The tick with which a log reaches version 9 clears all scores, once the waits of version 8 have been taken over by them. It is one pass over the partition's series.
A sender that really goes from node to node has its score back after three writes. Until then it is awaited with the node that it last used, which can only delay a page.

Clearing each score at the series' next write would save the pass, but the shard would have to store when it was finalized.

`TestASiteThatIsCutSoonAfterFinalizingIsAwaited` fails with an early watermark without the fix.
