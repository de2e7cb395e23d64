# T1455: a restore waited for a role that its node lacked

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. In a cluster whose nodes each had one role, a restore after a recovery hung both at the intake and at the query node.

## The cause

A restore writes points, and also queries to mend records. It sent everything to one URL, and took the 503 for a passing one.

## The fix

That refusal now names the role in a header. The restore sends such a request on to a member that has the role, once that has given its ID without the token (`client/roles.go`). It never goes from HTTPS to HTTP. To fail at once would have broken a restore through a load balancer of mixed nodes.

## What it cost

Each such request is sent twice, so name an intake. If no member with the role can be reached, the restore tries for five minutes and fails, as before.

## The test

`TestAClusterOfSeparateRolesIsReadyAfterARecoveryAndIsRestoredAtAnyNode` in `test/cluster`.
