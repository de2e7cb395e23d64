# T262: if nodes fail during a tenant's deletion, its alerts go on firing

Area: Rules and the pager

An outside test that recorded pages under faults found it. It broke D4 and D5.

## How it showed

Two of five nodes were killed just after a tenant's deletion was asked for. The call was repeated and succeeded, but some of its alerts stayed at the Alertmanager, with their end six hours ahead.

## The cause

A partition's leader copied the pages, proposed the deletion, and resolved the copy if its wait for the commit succeeded. If the wait failed or the leader died, the entry could still be committed. The next attempt then found no pages.

The rule that was broken: **a duty that outlives a request must be in the log.**

## The fix

The leader resolves the pages while the log still has them, and once more afterwards. So that no repeat makes them fire again in between, a dispatcher sends nothing for a tenant whose deletion has begun.

Leaving the ended pages in the outbox would do as well. But that changes what the entry does, and the tenant's name and its Alertmanagers would have to be kept until each page was taken.

A leader whose copy of the catalog lacks the deletion cannot stop its dispatcher, and resolves only afterwards. If it fails just then as well, the alerts still lapse.

## The cost

Each resolution is sent twice.

## The test

`TestADeletedTenantsAlertsAreResolvedThoughItsNodeDiesMeanwhile` in `test/cluster`.
