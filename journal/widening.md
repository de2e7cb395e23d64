# Widening a tenant without moving data

Date: 2027-01-01. Status: current, but the first width and the time to widen [have been replaced](narrow-tenants.md), and so has [the roll call](waiting-by-sources.md).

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

**Who finishes it.** At first (until 90ee36a) only the steward could, by entering the span in the catalog. Points past the fence were refused until then, so a catalog that lost its majority in that gap stopped
the tenant's writes. But the span follows from the fences alone, provided that all agree on the width. So the tenant's first partition now decides the width, a fence never changes, and any node that is
turned back asks the partitions, sets the fences that are missing, and keeps the answer. The catalog only spreads the news. A query has to do the same, since it can no longer assume that nothing is written
under a width that the catalog lacks. `TestAWideningThatLosesTheCatalogHalfwayStopsNoWrite` kills the catalog's followers just after the setting is changed.

A series that straddles the boundary lives in two partitions, so queries across it join the halves before any function sees them, and it counts twice towards `max_series` until the old half falls idle.

**A wrong guess.** Jump consistent hashing looked right, since it moves fewest series. But a doubling still moves half of them, the straddling logic is needed as soon as one moves, and it costs a loop for
every point. A multiply and a shift does the job.

**By itself.** A large tenant is [sized by its limit](even-nodes.md). Any other is widened once it has had over 100,000 series in each partition for two hours without a break. A burst's series go idle well before that, so a bad deploy never makes its tenant
wider for good.

## When the old partition may let go

A partition holds a watermark for a lost node's senders by [calling the roll](late-data.md) of their series. A series that has moved is on its new partition's roll, but that partition may never have waited for it, and a watermark
can't go back. So the old partition has to go on holding, and intakes name moved series to it, without points. The question is when to stop. Two minutes after the widening (472e863) [paged falsely](alert-simulation.md#a-widening-between-two-losses-of-one-node), and so did fifteen (aee6398).

These were weighed by argument:

1. *Never.* A second round for every write of the largest tenants, and their series count twice for good.
2. *Name only the series of late requests.* No state, but nothing signs a series off once its sender has caught up, so a node that is lost just then holds the tenant for ten minutes.
3. *Let the old partition hold for any backlog that it has heard of.* With no series to watch, it can't tell when to stop.
4. *Start the new partitions where the old ones stand.* Series also move between old partitions, whose watermarks are public already.
5. *Stop once the tenant has been seen to catch up.* Chosen (165d809).

When nothing holds a tenant and its watermark is 62 s past the widening, every sender that a roll would wait for has reached its new partitions, and owes nothing that those have passed. The steward asks in each round, and then
marks the span as settled in the catalog. Intakes keep moved series on the old rolls until they hear of that, and sign them off for two minutes afterwards. If the catalog is down or the tenant stays held, the hand-over just lasts longer.

On five real processes a widening was settled 80 s after it took effect, so the second round is paid for about 200 s, where it was 17 minutes. What that round costs has not been measured.
