# Q18: making long ranges exact refused dashboards that had been answered

Area: Queries, the UI and the commands

## How it showed

To remove [exception X17](../exceptions-for-answers.md#x17-estimates-that-call-themselves-complete), an answer was made exact unless its request had `resolution=auto`. No stock client sends that. A second reader measured what it did to one of their panels: `sum(rate(x[1815s]))` over 30 days at a step of 30 minutes, for 50 counters with an interval of 15 s. This was one real node on four cores, with three requests of each kind in turn.

| | Estimate | Exact |
|---|---|---|
| Points read | 144,000 | 8,640,000 |
| Time in the engine | 3.9 to 4.7 ms | 13 to 16 ms |
| With a `max_query_points` of 4,000,000 | 200 | 422 |

At that rate the default limit of 2 billion points refuses a month of 11,600 series, or a year of 950. Those two figures are calculated, and not measured. The estimate for 13 months of 1,000 series [took under a second](../history.md#targets-and-measurements).

## The cause

An hour has 240 raw points of such a series, and an estimate reads four. The limits were chosen when long ranges were estimated.

## The fix

The change is undone, with its changes of three tests. A long range is estimated, and [says so](s15-estimate-does-not-say-so.md). That is better than no answer.

We weighed three other ways, and built none.

- **Exact where it is known to fit.** The coordinator does not know how many points a selector has until the nodes have read them. A guess from earlier queries would make a panel change between exact and estimated from one refresh to the next.
- **Exact first, and an estimate if that is refused.** Each refresh of a large panel would first spend a whole limit's work, and one that ran out of time would have none left.
- **Marking each estimate as incomplete.** Every panel of a week would carry the warning that means an outage, and people would learn to overlook it.

## The tests

`TestAnEstimateSaysSoToWhoeverReadsIt` in `test/cluster` requires again that a request without the parameter gets an estimate which says so. The measurement showed that it got none with the change.

## What it cost

Exception X17 stays: an estimate has `"complete": true` beside its entry in `infos`.

## What failed first

Nothing.

## How it was attacked

A second reader compared `internal/api/promapi` with that of `16d2cac`. Nothing of the change is left there, and no document offers `resolution=auto`. They did not measure again.
