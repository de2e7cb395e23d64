# Where does a pair's window begin and end?

Date: 2027-01-08. Status: current.

**Problem.** [One whole half for each window](one-whole-half.md) made every answer some real server's, but not every sequence of answers. A rule that changed halves could skip the seconds between their scrapes, which is [Q310](bugs/q310-a-short-range-misses-a-burst-at-a-takeover.md). A joined window could span too little and stretch a burst, which is [P32](bugs/p32-a-pairs-rate-dips.md). Both were worse than in 8159ec6b.

**What won.** One server's window begins at the very point at which that of a range less an interval before has ended. So we give each moment one such point, that of the most preferred half which is running then, and every window reaches at least that far at both edges. No window needs to know what another has chosen. If the points then span less than one server's, the window takes in one from before its range.

**The invariant.** With true clocks, and as long as no interval passes without a scrape, no rise is shown for less time than by one healthy server, and none is stretched further. A window in which the preferred half was running and missed nothing has that half's points, as before.

## The options

`TestComparePairDesigns` plays 4,200 histories at 15 s through the real query path. It is in 24bfb72c, and runs with `PAIR_HISTORIES=200 PAIR_SEED=310`. A page is false if neither half would send it as a healthy server, and lost if both would. We added rules whose `for` is two intervals short of their range, so the figures do not compare with earlier pages. Over 30 s that is no `for`, so those rules count twice.

These are the 1,400 histories with true clocks. Each has a counter that rises once, by 100.

| | False and lost of 18,788, over 30 s | Of 16,885, over 1 minute | Of 14,497, over 5 | The rise is never seen over 30 s | Its highest over 1 minute |
|---|---|---|---|---|---|
| The splice of 8159ec6b | 153 and 57 | 232 and 39 | 113 and 31 | 1 | 161 |
| One whole half (d4e525f4) | 94 and 171 | 147 and 149 | 131 and 108 | 37 | 183 |
| Wider edges, under four intervals only (12162c86) | 207 and 63 | 147 and 149 | 131 and 108 | 1 | 183 |
| Wider edges at any range | 207 and 63 | 146 and 46 | 140 and 32 | 1 | 183 |
| And a point from before a short window | 114 and 61 | 180 and 49 | 152 and 34 | 1 | 135 |
| And no rate from two points of one scrape | 94 and 63 | 180 and 49 | 152 and 34 | 1 | 135 |
| And the preferred half alone if it has both edges (c3dc02aa) | 94 and 63 | 163 and 45 | 77 and 10 | 1 | 135 |
| **As it is now** | 100 and 63 | 159 and 45 | 77 and 10 | 1 | 135 |
| A third healthy server | 142 and 204 | 89 and 72 | 39 and 34 | 0 | 133 |

In the one history whose rise is never seen, both halves missed the same scrape. These are the 2,800 with clocks up to 1.5 or 7 s apart.

| | Of 37,809, over 30 s | Of 33,882, over 1 minute | Of 28,788, over 5 | Never seen | Highest |
|---|---|---|---|---|---|
| The splice | 704 and 154 | 454 and 79 | 312 and 80 | 1 | 134 |
| One whole half | 257 and 395 | 305 and 286 | 227 and 269 | 82 | 188 |
| c3dc02aa | 348 and 144 | 341 and 89 | 192 and 68 | 6 | 164 |
| **As it is now**, with a counter's values telling which scrape came first | 404 and 135 | 389 and 84 | 205 and 67 | 1 | 136 |
| A third healthy server | 304 and 479 | 173 and 150 | 78 and 68 | 0 | 133 |

We tuned on that seed, and then ran seed 42 once. Over all ranges and clocks, the splice had 1,775 false pages and 449 lost, one whole half 999 and 1,435, and this design 1,107 and 419. Two of its histories still stretched the rise, to 146 and 164, as the splice does. In each, both halves had missed the same scrape, and one server that misses it gives the same ([Q7](bugs/q7-pair-looks-like-a-reset.md)).

**What it costs.** There are more false pages than with one whole half. Most have a `for` one interval short of the range, which is [Q49](bugs/q49-a-pair-shows-a-burst-for-longer.md). And a wrong clock again puts a rate off while its window has a takeover: over a minute by more than 1% in 1,736 of the 2,800 histories, against 551 with one whole half and 1,741 with the splice. [P32's page](bugs/p32-a-pairs-rate-dips.md#how-wrong-clocks-were-settled) says why no design has neither fault.

## Wrong guesses

- **We thought that only short ranges lost pages,** and meant to leave those of four intervals or more exact. But `increase(x[1m]) > 0` with a `for` of 30 s needs all three of one server's evaluations. Such rules lost 116 pages, where the splice lost 5.
- **We took the preferred half's holes to matter.** A rate depends only on its edges and resets. Going by that half whenever it has both edges halved the false pages over five minutes, and needs one clock.
- **The first oracle passed with two halves and failed with three.** The half that shows the interval, or has the point to begin at, can have no point in the window.

## Counters that each half keeps for itself

The prototype 18f3a191 leapt between them. Now a step from one half to the other is shown only if a half that scraped on both sides of it has seen about as much. A returning half's first point has no such witness, so it ends no window while the other is running. The window that begins with it reaches back instead. A rate over a minute was off by 100% or had a hole in 2 of the 4,200 histories, as with one whole half, and in 3,541 with the splice.

## Slow series

A window knew only the five minutes before it, so at intervals of over five minutes it had no point to take in. A slow series now knows up to 62 minutes, and the oracle has intervals of up to 15. The interval must show in the gaps near the window. If all halves miss every other scrape, they are taken for a slower pair.

## Speed

A window with a moved edge fits no timeline, and copying it at each step would cost its length. So a kernel gets only its edges and resets. `changes` and `resets` are still copied, but only where the value differs between the halves' edges.

`BenchmarkPairs`, in ms for a graph of a rate of 1,000 series, as the least and most of three alternating runs on a busy core. The new code is ad039e5e.

| | Healthy | Each half restarted | Both miss one in 30 |
|---|---|---|---|
| Before | 33–38 | 46–68 | 201–221 |
| After | 25–39 | 63–75 | 116–134 |

## How it was attacked

A second reader found three bugs with resets, which no oracle had had. A reset [gave a target's counters different edges](bugs/q514-a-reset-gives-counters-different-edges.md), [was shown twice](bugs/q516-a-second-reset-at-a-takeover.md) for a wrong clock, and [lost the point before it](bugs/q517-a-cut-drops-the-point-before-a-reset.md). They are fixed. And the invariant was about stored points, so a rule lost it as a late half caught up. That is [Q515](bugs/q515-a-late-half-catches-up.md), which has [a design of its own](a-late-half.md).

**The oracle** passes with stale markers, and with jitter of 0.5%. With jitter it leaves out windows that have an edge within 2% of an interval of a scrape, where one server also has a point too few. We first allowed a span the jitter once, which failed by 6 ms in 19 s. The interval is taken from the shortest gap, so it is now allowed once for each interval. The oracle of resets checks lost rises only for two halves, since a third half's seeing the reset does not count. It leaves out `irate`, which then shows the step from the last point before the reset, as one server does.

**Answers with resets, jitter, stale markers and uneven traffic** were compared with both halves as healthy servers, in 2,160 histories with clocks up to 0, 0.05 or 1.5 s apart. The table counts those with a step that lies outside what either server gave within an interval, by over 30% or by 0.03 for a share. It is from before those fixes. Most that we looked at had a third sender, whose scrapes neither half has, or a scrape that both had missed.

| | `rate` over 1 minute | Over 30 s | `irate` | A share of two rates | `histogram_quantile` | The same of a native histogram |
|---|---|---|---|---|---|---|
| 8159ec6b | 20 | 90 | 295 | 51 | 12 | 12 |
| This design | 8 | 101 | 66 | 49 | 12 | 11 |

**These held.**

- The kernels and the engine gave the same bits for all seven functions, with offsets, `@`, subqueries, a resharding and cluster version 8, at intervals of 15, 200 and 600 s. Native histograms had the floats' rates. At 200 s they also had up to four values in 2,000 that the floats lacked. Only the floats had stale markers, but we did not trace that.
- `TestAPairsRateIsEvenWhileTwoReleasesShareACluster`, and the story `pairs` with seed 240557.
- From reading alone: a cached step is dropped for any late point before its end, so it may reach back. A filter is refused only if it names the replica label, which a proxy that enforces a tenant's label does not.

Counters that each half keeps for itself never leapt with true clocks. But over two intervals they had no rate for a moment in 75 of 200 restarts that overlap by one scrape.

**Nothing could be removed.** We took out seven conditions, one at a time. Four broke a test, and each of the other three gave a wrong answer in a history for which there is now a test.
