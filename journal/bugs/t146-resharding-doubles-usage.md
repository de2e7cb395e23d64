# T146: after resharding, a tenant's usage nearly doubles, and the documented alert on it pages falsely

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

After resharding, a tenant's usage nearly doubles, and the documented alert on it pages falsely. It takes an operator's ordinary step. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3. The doubled figure was also seen on a cluster of three.

1. A tenant has `max_series=1000` and `usage_series=true`, and writes the same 600 series throughout.
2. It runs the alert that docs/teams.md recommends: `tidemark_tenant_active_series / tidemark_tenant_max_series > 0.8`.
3. The administrator runs `tidemark tenant set shop partitions=16`. The cluster also reshards by itself as a tenant grows.

Expected: no alert, since the tenant is 61% full.

Got: the alert fires with the value 1.17. The tenant is not full: 300 more series are taken at once. `/admin/usage`, which is meant for billing, gives 1,172 `active_series` with `"complete": true`, while the tenant has 615.

I watched it for a minute. By the documents it should last until the old copies are idle, which takes 20 to 25 minutes.

## The cause, as the tester gave it

`Groups.Usage` in internal/cluster/statuspoll adds up the partitions, so a series that has moved counts in both. The limiter knows that, and doubles `max_series` for a while, as the fine print on limits says. But `addUsage` in internal/ruler/usageseries writes the doubled count beside the limit that is not doubled. I am sure of this.

## The same mistake elsewhere, and a fix that would end its whole kind

Every reader of `Groups.Usage` gets the doubled figure. I did not check the percentage of `tidemark tenant show`, the UI, or the operator's alerts.

Count in each partition only the series that the present layout puts there. Failing that, leave `active_series` out of the usage series, and mark the usage as incomplete, while the limit is doubled.

## What has been tried

No fix has been tried yet.
