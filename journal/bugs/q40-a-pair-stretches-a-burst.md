# Q40: a pair's `rate` stretches a burst further than one server's when a half takes over

Area: Checking the fixes

**This bug is fixed.** [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was closed

A whole half is used whatever the length of the window. `TestAPairStretchesABurstOverAnHourNoMoreThanOneServerDoes` passes unchanged. A window in which both halves have missed scrapes is what is left of [P32](p32-a-pairs-rate-dips.md).

## How it showed

We found it by attacking the fix of [P32](p32-a-pairs-rate-dips.md), whose tests all have a counter that rises evenly. Let both halves scrape every 15 s, the preferred one stop, and a counter rise by 100 at once, 8 s before that half's last scrape. The table has the highest `increase`, every quarter of a second, for eight offsets between the halves from 0.5 to 14.5 s.

| | `[45s]` | `[1m]` | `[2m]` | `[3m]` |
|---|---|---|---|---|
| One server, whose points span all but one interval | 150 | 133 | 114 | 109 |
| The pair, before the fix of P32 | 200 | 160 | 130 | 120 |
| The pair, with that fix | 290 | 197 | 133 | 120 |

So a rule whose threshold lies between those can page because a half has died, if a burst falls in the same window. That breaks [promise S8](../../test/promises/PROMISES.md#sending). The bug is older than that fix, which made it worse. A burst between the two halves' points gave 290 and 197 before it too.

## The cause

PromQL stretches the rise between a window's first and last points over the whole window. One server's points leave out one interval of it. A change of half makes one gap short, so a pair's can leave out almost two, and what they have seen is stretched further. Before the fix of P32, the most extreme of these windows were the ones that dipped.

## Why the fix of P32 stays

The dip came at every takeover, in every counter that was rising. This needs a burst in the same window, and the stretch is right on average. We summed the rates over a minute of 1,000 counters that rise at random, once in 15 s on average, across a takeover. That was from 0.95 to 1.02 of the expected rate, as it was for one server. Before the fix it fell to 0.75.

## The fix

The merge now also notes each *junction*: a stored point at about which it changes halves, whether it shows that point or not. Each half's own points within 31 minutes of a junction [travel with the merged ones](../../docs/formats/query.md#halves-of-pairs). In a window of up to that length that has a junction, `rate`, `increase` and `delta` take the first of these that applies:

1. One half's own points, if it has missed none in the window, and they reach at least as far as the merged ones on both sides, in time [and in value](q46-a-wrong-clock-hid-a-burst.md). The result is that server's. [One kind of first point](q48-a-burst-between-two-close-scrapes.md) rules a half out.
2. The merged points and the last stored one before the window, if they alone span less than one server's would, and the series is being scraped at both ends. That serves a rolling restart, in which neither half is whole.
3. The merged points, with the halves' interval for their gap, as before.

The choice is made in one function of `internal/query/kernel`, for the nodes and for Prometheus's engine, and for floats and native histograms. It begins at cluster version 7, around a resharding too. It also mends what was left of [Q7](q7-pair-looks-like-a-reset.md), and most of what was left of P32.

We do not take a whole half that reaches less far than the merged points. A rule [could then miss a rise](p32-a-pairs-rate-dips.md#what-is-still-open) between the two halves' scrapes.

The table is from 240 bursts, each near a change of half in one of 60 random rolling restarts at an interval of 15 s, with true clocks. It has the highest `increase` as a multiple of one server's highest.

| | `[30s]` | `[45s]` | `[1m]` | `[3m]` |
|---|---|---|---|---|
| Cluster version 6 | 1.58 | 1.96 | 1.48 | 1.10 |
| Cluster version 7 | 1.00 | 1.00 | 1.00 | 1.00 |

## The tests

`TestAPairStretchesABurstNoMoreThanOneServerDoes` in `internal/query` is the first case. It was marked as failing, with 176 where one server gets 133, and now passes.

`pair_junction_test.go` has random rolling restarts, read by the nodes and by the engine, as floats and as histograms. It requires an even counter's rate at every step, a burst that is no larger than one server's and is shown for at least as long, and the same bits whatever the range and wherever a resharding falls. Other tests there have a rule that meets the change as the points come, and cluster version 6. We also ran the random ones once with 200 histories in place of 12, and the one of ranges with up to six senders, at intervals from 1 s to 15 minutes.

## What it cost

- A series that goes to the engine in a query with one of the three functions, or across a resharding, takes up to three times the memory and traffic for the 31 minutes on either side of a junction, as far as they are in the query's range. Other series take no more. Such a query that was close to its limit of memory can so be refused at a change of half. At first remote reads and the engine's other queries paid too, and a remote read that had needed 4 MiB needed 11. Their requests now ask for no junctions, which `TestARemoteReadTakesNoMoreMemoryAtAChangeOfHalf` checks for the first.
- Every read of a pair goes through its stored points once more. `BenchmarkPairs` took 21 to 28 ms for a graph where it had taken 16 to 21, and 10 to 12 for a rule where it had taken 9 to 11. That is three alternating runs on a busy machine.
- The second rule can show a rise that came less than an interval before the window. It does so only while the first scrape that saw the rise is in the window, unless the other half's value does not fit there. A burst is then shown for up to an interval longer than by one server, and with true clocks never for longer than the window. Version 6 showed it for up to 0.7 of an interval longer. That is the open bug [Q49](q49-a-pair-shows-a-burst-for-longer.md).
- A remote reader gets only the merged points, and computes from those as before.

## Is version 7 better?

Yes for all but one kind of rule, so the fix stays. A second reader counted pages in 10,000 random histories at an interval of 15 s. In a third the preferred half dies, a third are rolling restarts, and in the rest both halves miss single scrapes. The counters rise at random, and have a burst, a surge, a stall, a reset or none of those, close to a change of half. The rules have a threshold above or below the usual `rate`, and a `for` of nothing or of 15 s to 5 minutes, and are evaluated every 15 s.

A page is false if neither half would have sent it as a single healthy server, and lost if both would have. A third healthy server, judged in the same way, shows how much comes from the moments of the scrapes alone. Each cell has the false pages and the lost ones, with true clocks.

| Range | `for` | Pages due | Version 6 | Version 7 | A third server |
|---|---|---|---|---|---|
| 30 s | None | 7,127 | 1,055 and 71 | 0 and 71 | 225 and 246 |
| | 15 s | 3,414 | 43 and 8 | 82 and 4 | 58 and 63 |
| | Any other | 9,402 | 33 and 115 | 31 and 29 | 128 and 105 |
| 1 minute | None | 6,539 | 47 and 24 | 0 and 25 | 7 and 7 |
| | 45 s | 2,548 | 39 and 5 | 149 and 5 | 40 and 25 |
| | Any other | 16,495 | 58 and 97 | 28 and 111 | 145 and 142 |
| 5 minutes | None | 4,485 | 31 and 3 | 0 and 6 | 1 and 1 |
| | 4 minutes 45 s | 626 | 34 and 0 | 269 and 2 | 7 and 8 |
| | Any other | 22,759 | 90 and 23 | 3 and 29 | 17 and 12 |
| All | | 73,395 | 1,430 and 346 | 562 and 282 | 628 and 609 |
| All, with clocks up to 1.5 s apart | | 73,397 | 1,448 and 363 | 586 and 299 | 630 and 612 |
| All, with clocks up to 7 s apart | | 73,339 | 1,828 and 449 | 804 and 370 | 636 and 604 |

A `for` that is exactly one interval short of the range has 500 false pages where it had 116, which is [Q49](q49-a-pair-shows-a-burst-for-longer.md). Such a `for` is rare at 15 s, but less so at an interval of a minute. All other rules have 62 where they had 1,314, or 31 for 226 without the range of 30 s. Ranges of a minute or more lose a few more pages, 178 for 152, and the third server loses 195. Many of the pair's are [Q51](q51-a-pair-shows-a-burst-lower.md). These histories seek out the changes of half, so the figures compare the versions, and do not say how often either fails. They do not count queries that are refused for their memory.

## What failed first

We built a fix for the nodes' kernels, and did not commit it. It filled the time by which the points fall short of one server's at the lowest slope among the window's gaps of half an interval or more. The marked test passed, and so did the first case of P32. But the lowest slope of a counter that rises at random is too low, so the sum of those 1,000 counters dipped again, to 0.86. And a burst still reached 295 over three intervals, and 197 over four if it fell between the halves' points.

No formula of the window's points can be right in both cases. A counter that rises evenly, and one that rises only between the window's first and last points, have the same points there. For the first, one server gives the stretch over the whole window, and for the second it gives less.

The second rule first took the point before the window's earliest from the same half. A burst was then shown for up to 12.5 intervals in a window of 12, which would have paged a rule whose `for` is as long as its range.

It then took the last point of either half. If each half has a counter of its own, as when it scrapes itself, that could be a leap which the merged points do not have. So the other half's point must lie between the two values of the half that is shown. If that half has only just begun, there must be a junction there. `TestAPairsRateDoesNotLeapBetweenCountersThatEachHalfKeeps` failed without that.

For `histogram_count` the engine strips the buckets from the merged points. After a stored point that has them, that looked like a reset. So such a window takes all its points from the stored halves.

## What is still open

A window of over 31 minutes is computed as in version 6, apart from [one case](q48-a-burst-between-two-close-scrapes.md#the-fix). A burst in it can count for about one interval's share more than for one server, which is under 1% at 15 s, and a tenth for an hour at 5 minutes. `TestAPairStretchesABurstOverAnHourNoMoreThanOneServerDoes` is marked as failing, with 117 where one server has 109. At intervals of over ten minutes, such a window also has the dip of P32 and the hole of Q7.

We tried giving those slow windows the junction's interval, as takeovers do for faster pairs. At 15 minutes that ended the dip over three intervals, and raised the highest burst from 1.38 to 1.96 times one server's. So we left it out.

The stretch cannot be ended without another false page. Where the points fall short, a rate [must dip, stretch a burst or show it for longer](q49-a-pair-shows-a-burst-for-longer.md#why-no-fix-is-possible-for-all-of-it). Over many intervals the stretch is small, and showing bursts for longer is no better. In the [later count](p32-a-pairs-rate-dips.md#wrong-clocks), with true clocks, it made 340 false pages over twelve intervals where stretching made 269, and 254 for 225 over twenty.

For the dip of slow pairs, what is left to try is to carry the halves' points from further off. It is not only a matter of memory. Beyond 31 minutes, a window's edge and its junction can lie on either side of a resharding, in parts of which neither knows of the other. So every pair would have to carry both halves near a resharding, or a resharding would change the answer.

## How it was attacked

We compared versions 6 and 7 on histories in which both halves miss scrapes at random: with real resets and wrong clocks, with uneven scrapes, with targets that stamp their points or that end, and with a counter for each half. That found the leaps above. With a counter for each half, 2 of 3,000 highest rates over four intervals are still over a tenth higher than in version 6, and 1,885 are lower. In those two, both halves had a gap at once. With real resets it was 1 of 2,000 over two intervals, and 125 were lower. The lowest rate was lower by over 0.1 in under 1% of the histories of either kind.

Both tests with two real Prometheus servers in `test/e2e` pass, and `tidemark-lab verify --pairs --panels --seed 4128` kept every promise through a minute of mixed faults, with a resharding.

A second reader compared the two versions on tens of thousands of histories. They traced the higher rates to [Q45](q45-a-rate-began-at-a-point-that-was-left-out.md), and also found [Q46](q46-a-wrong-clock-hid-a-burst.md), [Q47](q47-an-expired-point-led-a-rate-in.md), [Q48](q48-a-burst-between-two-close-scrapes.md) and [Q49](q49-a-pair-shows-a-burst-for-longer.md). A deleted point led no rate in, with a resharding or without. With their fixes, `verify --pairs --panels --delete --seed 4545` kept every promise, and so did the scenario `upgrade` from a build at version 6, with `--pairs --speed 5 --seed 4546`. A first run of that at speed 1 was cut short after four minutes, with none broken. They only read the path of downsampled points, which a pair's read does not take.

A third reader counted the pages above, and found [Q50](q50-a-fast-clock-showed-a-burst-twice.md) and [Q51](q51-a-pair-shows-a-burst-lower.md). `TestTheEngineHasAPairsJunctionsWhereverAQueryTakesARate` is theirs, and has the three functions in subqueries, nested calls and parameters. They read that the last release ignores the request for no junctions, and did not run it.

`TestAPairHasOneServersRateThroughARollingRestart` draws its histories from a fixed seed, in a fixed order. Its bound holds for those, but is a fiftieth of an interval too tight in general, since a half may span that much less than one server's points. With 500 histories in place of 12 it meets 1.506 where it allows 1.5. With that fiftieth allowed for, they all pass. The test is unchanged.
