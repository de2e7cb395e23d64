# G100: a node that returns rejects new series of a tenant that has room, and lets a full one double

Area: Tenants, strangers and overload

## How it showed

A test of the unchanged programs of f5a61808 found it. A node was down while a tenant at its limit deleted its series. For about a second after the node's return, new series got 400, "may have 100 active series and has 100", when it had 3. The other way round, a tenant that had filled up meanwhile was granted its whole limit again.

## The cause

Any replica answered a count, however far behind, and the first answer was taken for the truth. So it was for `max_series`, for the census of caps and budgets, and for `tidemark budgets`.

## The fix

A replica counts only once it has applied all that was committed when it was asked (`limits.CatchUp`). One that cannot do so in 200 ms leaves its partition to another. Without a count, [no limit says 400](e164-a-budget-counts-a-retried-series-twice.md).

Asking only leaders would be cheaper, but one that wakes from a pause still believes that it leads. It costs a read index for each partition and count, about once a second while a tenant makes series.

## The tests

`TestAReplicaThatIsBehindIsNotCounted` in `internal/intake`, under each of the three limits.
