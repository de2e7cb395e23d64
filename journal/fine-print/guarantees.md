# Fine print: guarantees

The constants and rare cases behind [the manual's page](../../docs/guarantees.md), whose headings these follow.

## What has been run

[The latest check](../promise-check-with-real-senders.md) ran on one machine, with real senders too. No acknowledged point was lost, and no answer was silently short. A site that was cut off just after an upgrade paged falsely, and some pages [missed their targets](../../docs/guarantees.md#how-late-a-page-may-be).

Before that, the promises were [checked](../checking-the-promises.md#the-check-repeated) on separate machines, by someone who had written none of Tidemark. No run had a false or a missed page.

| Load and faults | Commit | Points | Real pages | Result |
|---|---|---|---|---|
| 5 million series, a burst of 3 million, a stalled disk, and a partition 90 s behind | ace454d | 261 million | 8,072 | All kept |
| 5 million series, with deletions, real power cuts, splits and a pause | ace454d | 393 million | 13,843 | **Promise 1 broke:** a point for a tenant that had just been deleted was acknowledged and not returned, and resolved alerts stayed listed for milliseconds |
| 32,000 series on nodes of two cores, with pairs, a bucket, stepped clocks and 11 power cuts | ace454d | 3.6 million | 919 | All kept |
| The second again, after both bugs were mended | 71da6e6 | 369 million | 13,821 | All kept. The slowest write took 9.8 s |
| The third again | 71da6e6 | 3.6 million | 934 | All kept |

A rehearsal of the third on one crowded machine broke promise 2, with five queries that took over 10 s. The journal has [the earlier runs](../fault-testing.md#what-has-been-run), and what no run judges.
