# F1120: a team could get past the administrator's limits

Area: Tenants, strangers and overload

**This bug is open** in part.

## Known issue

`max_concurrent_queries` counts the evaluation of reads of several tenants for each set of tenants, apart from each tenant's own queries.

## How it showed

Three ways, each tried on three local nodes. None was in a release.

| The administrator's limit | What was sent | What came of it |
|---|---|---|
| `max_query_seconds=0.01` | The team "lowered" it to `1e-10` | A query that had got 422 ran to its end |
| The same | That query, for two tenants at once | It ran to its end |
| `max_points_per_second=100` | The team set 99 and 100 in turn, between writes | 20,000 points were taken in 0.2 s |

## The cause

The check of a team's value compares numbers, and was right. But a limit under a nanosecond became a duration of 0, which means none.
A read of several tenants held each fetch to its tenant's limits, and the evaluation only to the built-in defaults.
And any change of a rate refilled its bucket, which was harmless while only an administrator could make one.

## The fix

A time limit is at least a nanosecond, and a read of several tenants has the least of theirs. A bucket remembers the largest burst that it has granted, and a change adds only what exceeds that.
A first version carried a debt over whole, which a much lower rate would have taken hours to repay. Now the debt keeps its length in time, and the rest is set aside until a raise.
Refilling only on a raise was considered, but a team can raise its rate in any number of small steps. The price is that a rate which is lowered and raised again takes up to ten seconds to have its whole burst.

## A fourth way

A review of the documents found that `max_concurrent_queries` counted only the fetches of a read of several tenants. Its evaluation had a limit of 64 for each way to combine names.

Reads of the same existing tenants now share the least of their limits from start to end, and count for each tenant while they fetch its points. `TestAReadOfSeveralTenantsCountsThroughoutTowardsTheStrictestConcurrencyLimit`, in `internal/query`, shows it.

In 5dd4b89b such a read held one of the strictest tenant's own permits throughout. That made one tenant wait for another ([T1201](t1201-a-tenant-waits-for-a-neighbours-queue.md)), and was undone.
Holding a permit of every tenant was rejected too: three reads of 64 tenants would fill a node's 192 places.

`TestTheEvaluationOfSeveralTenantsCountsAmongEachOnesQueries` is marked for what is left.
