# E536: an outage's backlog slows dashboards and writes

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

The backlog of many small tenants after an outage slows dashboards to seconds while it is stored, and writes that are on time wait behind it.

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

The backlog takes dashboards' p99 to between 0.6 and 1.1 s: for about 35 s after the balancer's outage, and for 20 s once the killed nodes answer again. By its part's log, the largest tenant's was 0.5 to 2.8 s for two and a half minutes after the first. The slowest writes take 15 to 21 s, where 10 are promised, and memory doubles. The machines were over 40% idle in those phases as a whole.

## What has been done

A larger tenant's backlog now gets what the processors have to spare, and keeps its rate from before the outage. A busy node admits only what it finishes in time, and its garbage grows slowly. [The journal](../after-an-outage.md) has the causes and the figures, which are of small and noisy runs.

`TestABacklogAfterAnOutageGetsWhatIsSpareAndNoLessThanItsUsualRate` in `scheduler` and `TestARushOfAMinuteDoesNotDoubleTheMemory` in `server/footprint` cover that. `TestTheBacklogOfManySmallTenantsLeavesANodeItsDashboards` is marked, and shows what is left. The run at full size has not been repeated.
