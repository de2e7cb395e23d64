# More writes than it can take, and a limit on memory that holds

Date: 2027-01-01. Status: replaced by [one scheduler and one budget for memory](scheduler.md).

**Problem.** A cluster that is offered more than it can take should go on taking what it can, and refuse the newcomers and not their neighbours. Ours took less than before.
The cure is a *window*: a bound on the requests under way, which narrows while they are slow. It took three designs, and [three ranks](#three-ranks) is the one that runs.

Unless it says otherwise, a figure is from one run on a few fenced cores of a machine that others were using. There the same steady load gave a query p99
of 39 to 200 ms within four minutes, so the neighbours' figures were taken on another machine, and are in [the benchmarks](earlier-benchmarks.md#surges-of-writes).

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

Ten minutes at three times one core's capacity (9e9559d and before) refused no neighbour and kept memory flat, and the first 30 s after the backlog were as before it. The worst half-minute was only 59% of the best, twice.
The backlog also went more slowly than the overload had. In its last minutes one tenant was left with most of it, and was held back as noisy.

On five machines, the start of the full stand-in with its largest tenant on all 512 partitions once stalled all writes for 36 s, and pausing every node for 3 s during that start gets some 12,000 refused. Reading the code showed that we had made a leader's gate
look at every waiting tenant from within the log's loop, and had cut its places for waiters. That is undone (c941c0e, 4f48cc0), but the first of those did not cure it. The cause was [a lock](limits.md#the-lock-that-stopped-the-log).

## Three ranks

By then a request could be held by a window with four rates of change, by a leash, or by a falling *trust* in usual traffic, and small ones were weighed apart. Trust was the harmful one. It cut a rate and not a window, to a hundredth in
three seconds, and what it cut joined the surge's queue. With the stand-in on six cores, of which it needs five, a surge got 131,300 of the neighbours' writes refused (5593792; we did not repeat that run afterwards).

All three said the same thing: this traffic gives way when that happens. So a request now has a rank, *usual*, *surge* or *noise*, and each rank a window of one kind, closed by a signal of its own (a1772e3).
Could the usual window go? No: load that creeps up to the limit has all become usual, and without that window the test of it has writes take 4.7 s. The gate's two ways of choosing a waiter became one, and so did its two ways of leaving,
so the log's loop can no longer be handed the one that waits. A noisy tenant also used to be let go as soon as holding it back had worked. The code is no shorter, 572 lines against 554.

The rewrite had a flaw that showed only when a test ran on one core. The next waiter is the best of eight neighbours in a list, and tenants that came together stood together. Where ten with large requests stood in a row,
one of them won even when all were ahead, and they got half as much again as the rest. Our first guess, that they had learnt a higher usual rate, was wrong: with no learning it was the same.
The list is now shuffled, and they get 15% more, which is what the size of one request explains.

## Small requests again

We profiled three nodes on one core, under 60-point requests of which three in four were refused. Half of the time went to serving HTTP, and more than half of that lay outside our handler, in `net/http` and the kernel. One cost was ours:
each request that left looked at every waiting tenant, for 5.5%. It now looks at nine. The rest cannot be refused more cheaply, so a small request that has been heard is no longer surge, and waits only if writes are stuck.

| Offered a second | Accepted, side by side on a core each | |
|---|---|---|
| 210,000 | 145,000 before, with 83,791 refusals | 196,000 with ranks, and 17,706 |
| 330,000 | 39,000 with ranks | 51,000 once small requests were no surge |

These are single runs of 60 s, and in the second row most writes also queued inside the benchmark. **That row is still a collapse**, to a quarter of the first. On so starved a node the pace's turns stretch too, so it sees lateness late.

## A cold start again

Five nodes on ten cores, 5 million new series in 15 s, and every node paused for 3 s in the sixth second. Failed attempts in the first 30 s:

| | |
|---|---|
| Before (5593792) | 16,293 and 15,832 |
| With ranks | 18,957 |
| And small requests as usual | 38,832 and 33,684 |
| And labels on the beat (c68b909) | **8,857** |
| Labels on the beat, but small requests as surge, with a window of 8 MiB | 15,512 |

So letting small requests in first made it worse. Dumps and counters showed why: each of 3,000 open requests sent its labels the moment that it was asked for them, so a node sent 1,500 messages a second, and up to 8,000 parcels waited at
one leader to become an entry each. With over 256 shipments open, labels now wait for the beat. That halves the refusals, in one run, and does not end them. Those parcels still enter one by one, and letting a tenant's enter together is what we would try next.

## Ten minutes at full size

[The run](earlier-benchmarks.md#ten-minutes-of-overload) refused no neighbour, and its worst 30 s were 44% of its best. We had three suspects. It is not the window: the cores were never more than a few percent idle. It is not the collector, at 2%.

**Mostly it is the machine.** The same steady load took from 3.2 to 5.8 cores that day, as others came and went. The surge gets only what the stand-in leaves, which about doubles each swing. So we ran a fixed chase through memory on the same cores.
Its time varied by 26%, and the half-minutes' rates followed it with a correlation of -0.91. Divided by the fitted line, the worst half-minute is 74% of the best. That is a correction, and no substitute for a quiet machine.

**The rest is work put off.** The first three half-minutes lie 12 to 16% above that line. Checkpoints and merges take some 15% of the time at first and 23% later, and they run at the surge's expense. A quarter of theirs was sorting, since refused requests
come back out of order. Moving late points to their places is 2.5 times as quick in a small benchmark, and took that from 6.3% of the profile to 2.7%. Larger heads would mean fewer checkpoints, for more memory. We did not try it.

The end of a backlog is still slow: 1 million points a second for its last 130 s, with cores to spare. We take that to be the one tenant that is left, held back as noisy.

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

A test in `test/cluster` now fills a real node of 192 MiB, and checks who is refused, what was kept and the most that was resident.

It is a limit kept by measuring, and not by the kernel. Replicas that a node is given, or replays at its start, are not refused.

## The bad label of a wide tenant

`status/tsdb` gave for each label the most values that one node saw. So 700 request IDs were shown as 372, and on more nodes would have ranked below 300 hosts, which every node has. Each node now adds the 256 smallest hashes of a label's values,
which show how much the nodes have in common. The count is exact when that is all or nothing, as it is for those two.
