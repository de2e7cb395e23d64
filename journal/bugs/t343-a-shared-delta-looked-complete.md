# T343: a delta that two sites add to looked complete while one was awaited

Area: Late data

An outside test of the clients found it, on real processes, with Datadog's counts and with OTLP.

## How it showed

Two named sources added 50 and 70 to `orders{service="shop"}` every 5 s. One was cut off for 160 s. The tenant was held, yet `increase(orders[30s]) < 500` paged within 40 s. Afterwards every window had 720.

## The cause

`Outlook.Series` took a series for complete if its timestamps had no gap. That holds only where a stored point is final. A delta's point can grow, and the site that got through kept up the rhythm.

The rule that was broken: **an early pass decides only what late points cannot change.**

## The fix

A delta is complete only up to the first trouble that could be one of its senders' (`internal/watermark/deltas.go`). Early pages, resolutions, recorded points and the warnings of queries all go by that one watermark.
A delta that names no host, instance or pod is a sum across hosts. So it also awaits senders that have never added to it, as `sum by (service)` awaits new series.

A series remembered only its last source. A delta now also has a bit that says that a second source has added to it. The shard's snapshot keeps the bit above the sender's tag, where the last release's reader drops it, so no switch is needed.

## What else we weighed

| Option | Why not |
|---|---|
| Hold every delta with its tenant | One silent site would withhold the other sites' pages for two hours |
| Go by the roaming score | It fades after 15 writes of the site that is left, which is 75 s here |
| Count the deltas in each stored point | Sites that flush at different moments leave one in each |

## The tests

`TestADeltaIsCompleteOnlyWhileNoneOfItsSendersIsInTrouble` in `internal/query/scan` has a real shard and eleven cases. Seven fail without the fix, and three others guard that another sender's deltas do not wait.
`TestADeltaRemembersThroughARestartThatTwoSourcesHaveAddedToIt` is in `internal/shard`.

## What it cost

Pages on deltas come later in a hold. They wait for a trouble that could be anyone's, such as a node's failure, and for a failing sender that no address tells from their own.
A delta that has once changed its source waits for any silent source. One without a target waits a retry horizon in any hold.
