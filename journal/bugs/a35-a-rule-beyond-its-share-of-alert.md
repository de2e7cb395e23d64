# A35: a rule beyond its share of alert state starts no new alerts

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

A rule beyond its share of alert state starts no new alerts. Other tenants, or expired silences after a long stop, can leave a pager room for some 35.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Marked, but a neighbour causes it. Fixable: reserve shares.

## What has been tried

The node's quota of alert state was run by itself. Seven tenants that take all they can leave the eighth about half of an equal share. The pager's room was only read: its floor is an eighth of an equal share. Expired silences do not count towards the room for silences.

No fix was built. An alert that fires is never ended for lack of room, so a share cannot be taken back. Reserving one for each tenant in the catalog would shrink the room of every large tenant in a cluster with many idle ones.

## The test

`TestTenantsThatCameFirstLeaveAnotherAnEqualShareOfAlertState` in `internal/ruler`.
