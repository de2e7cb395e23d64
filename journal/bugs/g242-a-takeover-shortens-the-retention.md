# G242: a takeover gives a tenant a retention that neither cluster had for it

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, in the fix for E506. A tenant's own retention had just been unset, so that it went by the first cluster's default of 400 days. After a planned promotion it had the standby's default of 30, and lost its history.

## The cause

An unset setting was inherited as unset, which means another value where the templates differ. Edits of `_default` were not inherited at all.

## The fix

A bequest has the old cluster's default for each edited setting, and that is pinned if it differs here. An edit of the old template counts as one of each tenant that goes by it.

## The tests

`TestAPromotedTenantEndsWithTheEditsOfBothClusters`, whose standby now has other defaults.
