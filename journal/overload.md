# More writes than it can take, and a limit on memory that holds

Unless it says otherwise, a figure is from one run on a few fenced cores of a machine that others were using. There the same steady load gave a query p99
of 39 to 200 ms within four minutes, so the neighbours' figures were taken on another machine, and are in [the benchmarks](../docs/benchmarks.md#surges-of-writes).

## The collapse

Half the stand-in ran on six nodes and six cores, and 50 more tenants offered 15 million points a second. The cluster then accepted **94,000**, less than the
150,000 that it took before, and grew from 6 to 17 GiB. Half of the neighbours' writes were refused or timed out (d8d1299).

Each heavy tenant had [a window of its own](limits.md#shares-of-the-processors), with a floor of 8 MiB, so fifty of them filled the gate's 256 MiB on every node. A quarter of the profile was
copying in the decoder, which we put down to memory touched for the first time. Requests timed out after all their work was done, and their buffers could not be used again.

## One window, and what is usual

What is under way has to be bounded in total, by how fast it comes out. We thought through three ways and built the third.

- **A rate for the node.** It needs a model of what a request costs, and a new series costs over ten times a point. When something else takes the processors, it falls to nothing.
- **One window for everybody, shared equally.** The stand-in's largest tenant sends more than a fiftieth of what a small cluster can take. Equal shares would refuse it in favour of the 50 newcomers.
- **One window for the surge.** Twice a tenant's usual rate passes. Only the rest queues, and nothing that swamps the node becomes usual.

The window closes when most requests of 300 ms ago are still open *and* work waits for a processor. Either alone misleads: a flood of queries is no reason to refuse writes that are quick, and
a failover is no overload. Requests stop counting after a second, or a stalled partition would fill the window. The first version (2d97271) took **1.8 million** points a second over
the first 15 s of the same overload, and 2.3 million once the series existed, in 5.7 GiB. No neighbour was refused, and their write p99 was 859 ms.

It has a price. On one core at twice its capacity, where the old code did not collapse, the old took 1,165,000 points a second with a median write of 1.7 s, and the new 936,000 with 0.42 s.

## Three things that we got wrong

**A noisy tenant narrowed the window for all.** One tenant's flood must give way sooner than fifty tenants' may, and at first that was the same window with a stricter signal. A backfill that had just ended then still
counted as noisy, and the fleet that started after it was refused. The noisy tenant now has a window of its own (b63c84f). Nor may a tenant be noisy for being large: its neighbours must have been there first.

**Refusing is not always cheap.** With the stand-in's own 60-point requests at twice what one core can take, a refusal costs most of what storing does, and the request comes back. The window closed, trust in usual
traffic fell, and the core did nothing but say 503. Small requests now take less of the window, and `Retry-After` grows with the queue (1793c22). Three nodes on one core, which holds 120,000 points a second, were offered 240,000:

| A request's first 64 KiB count | Accepted a second | Timed out |
|---|---|---|
| in full, with a `Retry-After` of 5 s | 46,000 | 19,648 in 60 s |
| a 32nd | 58,000 | 55,798 in 50 s |
| a sixth | 79,000 | 8,061 in 50 s |

That is two thirds, and **short of the 80% that we wanted**. Hearing a request is the cost, and only the sender can stop that. The old code fell behind in the same run too, but we have no rate for it.

**A tenant at its limit of points was decoded and then refused**, since the check before decoding asked for one point and the one after for all. A request may now overdraw the allowance, so such a tenant is mostly in debt and is
refused unread. And 503s beyond 50 a second are kept back: 64 senders that retried a batch over `max_series` without pause got 2,552 and 3,975 refusals in 10 s, for 5.9 and 7.9 core-seconds of the whole node. Now they get 1,080, for 4.1 and 4.3.

## Ten minutes, and a cold start

[Ten minutes at three times one core's capacity](../docs/benchmarks.md#ten-minutes-of-overload) refused no neighbour and kept memory flat, and the first 30 s after the backlog were as before it. The worst half-minute was only 59% of the best, twice.
The backlog also went more slowly than the overload had. In its last minutes one tenant was left with most of it, and was held back as noisy.

On five machines, the start of the full stand-in with its largest tenant on all 512 partitions once stalled all writes for 36 s, and pausing every node for 3 s during that start gets some 12,000 refused. Reading the code showed that we had made a leader's gate
look at every waiting tenant from within the log's loop, and had cut its places for waiters. That is undone (c941c0e, 4f48cc0), but the first of those did not cure it. **The cause is not known.**

## `--memory`

Each part had its share of the limit, and the shares added up to far more than the whole. Now each is also bounded by what is free, as measured ten times a second, and the measure includes the 23 MiB of the program itself.
A throw-away client attacked one node with `--memory 200MiB` for 12 s, beside a quiet tenant that wrote, created series and queried. Peak resident memory, in MiB:

| Attack | Before (d8d1299) | After (1793c22) |
|---|---|---|
| New series, one tenant / 50 tenants | 197 / 219 | 165 / 169 |
| New series with 3.6 KB of labels | 237 | 174 |
| Requests of 10,000 to 320,000 series | 292 | 191 |
| Points, and 48 large queries | 206 | 169 |
| 12,000 silent connections | 128 | 84 |
| 2,000 unfinished headers of 200 KiB | 613 | 144 |
| 8,000 unfinished bodies | 296 | 143 |
| Series, large requests, points, queries and connections at once | 501 | 189 |

Before, the quiet tenant got 503 in five of the nine. Now it got none, but lost one to three requests when thousands of connections came at once. On the way we found that a query paid for its selection only after gathering it, that
a huge request counted as a large one however many there were, and that a slab was there twice while it grew past 64 MiB. The 50 tenants taught us to count series when they are allowed, and to ask less of a culprit the tighter it gets.

**It comes back.** A node with `--memory 512MiB` was resident at 45 MiB, and at 373 once a burst had been stopped by the guard. It stayed near 300 for 22 minutes, and was at 41 after 27.

It is a limit kept by measuring, and not by the kernel. Replicas that a node is given, or replays at its start, are not refused.

## The bad label of a wide tenant

`status/tsdb` gave for each label the most values that one node saw. So 700 request IDs were shown as 372, and on more nodes would have ranked below 300 hosts, which every node has. Each node now adds the 256 smallest hashes of a label's values,
which show how much the nodes have in common. The count is exact when that is all or nothing, as it is for those two.
