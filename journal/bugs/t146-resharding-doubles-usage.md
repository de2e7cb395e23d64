# T146: after resharding, a tenant's usage nearly doubles, and the documented alert on it pages falsely

Area: Rules and the pager

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3. The doubled figure was also seen on a cluster of three.

1. A tenant has `max_series=1000` and `usage_series=true`, and writes the same 600 series throughout.
2. It runs the alert that docs/teams.md recommends: `tidemark_tenant_active_series / tidemark_tenant_max_series > 0.8`.
3. The administrator runs `tidemark tenant set shop partitions=16`. The cluster also reshards by itself as a tenant grows.

Expected: no alert, since the tenant is 61% full.

Got: the alert fires with the value 1.17. The tenant is not full: 300 more series are taken at once. `/admin/usage`, which is meant for billing, gives 1,172 `active_series` with `"complete": true`, while the tenant has 615.

I watched it for a minute. By the documents it should last until the old copies are idle, which takes 20 to 25 minutes.

## The cause

`Groups.Usage` added up the partitions, and a series that has moved is active in two of them until the old copy is idle.

## The fix

While the two may overlap, each leader also counts its series by each span of the tenant's layout: how many of them that span puts in this partition. Added up by one span, no series counts twice. The usage is the largest of those sums. Every reader of `Groups.Usage` gets it: billing, `tenant show`, the usage series and the balancer.

Counting by the newest span alone was the first idea. The figure would then fall to a fraction at the resharding, until each series had been written again, and an alert on a drop in series would page.

## What it cost

For 40 minutes after a resharding, a status poll walks the series of the tenant's partitions. The poll's answer has the new field `series_by_span`. The last release ignores it, and its own partitions count in full. If series both end and begin in that time, the figure leaves out the fewer of the two.

## The test

`TestASeriesThatReshardingHasMovedIsUsedOnce` in `test/cluster`.
