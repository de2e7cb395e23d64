# Widening a tenant without moving data

**Problem.** A tenant outgrows its 8 partitions. Hashing over more of them sends a series somewhere new, so a retry of a stored point could land in a
second partition and be counted twice.

**Options**, compared by argument, not by measurement:

1. *Move the data.* Every affected series is copied between logs while both take writes. Most code, most ways to lose a point.
2. *Route by the point's timestamp, from ten minutes ahead.* Points may be up to ten minutes in the future, so no stored point is later than that. This was the plan. It has
   a hole: a partition that is down for longer than the margin hears of the new width too late, and may by then have taken points past the boundary from an intake with an old copy of the catalog.
3. *Route by timestamp, and let the partitions name the boundary.* Chosen.

The steward sends each old partition a fence. Applying it, the partition answers with a time later than every point that the tenant has stored there, and from then on turns back any write or
read that assumes the old width and reaches that time. The new span starts at the latest of the answers. It rests on the logs' order alone, not on clocks or on how fast the
catalog spreads, and as a bonus it takes about five seconds instead of ten minutes.

**Who finishes it.** At first only the steward could, by entering the span in the catalog. Points past the fence were refused until then, so a catalog that lost its majority in that gap stopped
the tenant's writes. But the span follows from the fences alone, provided that all agree on the width. So the tenant's first partition now decides the width, a fence never changes, and any node that is
turned back asks the partitions, sets the fences that are missing, and keeps the answer. The catalog only spreads the news. A query has to do the same, since it can no longer assume that nothing is written
under a width that the catalog lacks. `TestAWideningThatLosesTheCatalogHalfwayStopsNoWrite` kills the catalog's followers just after the setting is changed.

A series that straddles the boundary lives in two partitions, so queries across it join the halves before any function sees them, and it counts twice towards `max_series` until the old half falls idle.

**A wrong guess.** Jump consistent hashing looked right, since it moves fewest series. But a doubling still moves half of them, the straddling logic is needed as soon as one moves, and it costs a loop for
every point. A multiply and a shift does the job.

**By itself.** A tenant is widened once it has had over 100,000 series in each partition for two hours without a break. A burst's series go idle well before that, so a bad deploy never makes its tenant
wider for good.
