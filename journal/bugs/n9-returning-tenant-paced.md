# N9: a large tenant that returned at its old rate was refused for minutes

Area: Tenants, strangers and overload

## How it showed

A tenant sent 400 writes a second, paused for 80 s, and resumed without any backlog. 13,186 writes got 503, over 140 s, on a node with cores to spare. So it went for a tenant that came back later than the others after a start.

## The cause

A tenant's usual rate fades in a silence, and is not known after a start. Its ordinary writes then passed for a flood, which becomes usual only over minutes.

## The fix

A tenant whose writes return after 10 s of silence has 40 s to show what is usual for it. Meanwhile it may use twice what was usual before the silence, which a node remembers for an hour. After a start there is no such memory, so it may also use its part of a third of the cores, by the series that it had when it returned.

A node may take a tenant's writes and hold none of its series. So it goes by the tenant's share of the whole cluster's series, if that is larger. The balancer already asks for every tenant's usage once a minute, and now passes on the shares of 1% and more with each of its polls (`statuspoll/shares.go`). That takes cluster version 7.

Giving every tenant that part at all times would have been simpler. But then a tenant that floods a node with new series would earn the right to its flood.

## The tests

`TestATenantThatReturnsAtItsOldRateCanWrite` and `TestATenantThatComesLateAfterAStartCanWrite` in `scheduler` are the first cases. Without the fix they stored 36% of the writes in the first half minute, and now all. `TestAFloodOfNewSeriesEarnsNoPartByThem` guards the other side. The run on real processes was not repeated.

`TestATenantThatComesLateToANodeWithoutItsSeriesCanWrite` was marked as failing, with 42% of the writes stored in the second half minute. Its node is now told the shares, and it passes. `TestANodeWithoutSeriesIsToldWhichTenantsAreLarge` in `balancer` checks the telling.
No test joins the two in a real node. By hand, with a line of logging added, four real nodes all knew a tenant's share 3 s after they had been started again.

## What it cost

A large tenant that pauses for 10 s may then flood a node with up to its part for 40 s. It may do so at every node, where it could only at those that hold its series.

A poll carries up to a hundred names more. A new leader of the catalog asks for all usage at every poll until each partition has had a leader. Neither was timed. A node that starts while the catalog has no leader goes by its own series until there is one.

## What failed first

The second test gave the scheduler nothing by which to tell its tenant from the flood of another test. It now says what share of the series each has.

## How it was attacked

We tried a flood whose share of the series grows as it goes, which is now the guard.

A second reader had a tenant send a real node 400 writes a second, pause for 80 s, and later come back 50 s after a restart. No write got 503. That shows little, since the old program refused none at this load either, though it stored 13% fewer in the half minute after the late return.

Another reader gave a flood a share of the series before it first reached a saturated node, as the balancer now can. In the scheduler's model, it stored 127 MB in its first half minute with no share, 1,004 MB with 30%, and 2,852 MB with 90%. A small neighbour never waited for admission. From the third half minute on, the flood got 96 MB in each case, so the surge did not become usual. That is the cost named above. The model does not show what the surge does to the latency of real neighbours, and that was not measured.
