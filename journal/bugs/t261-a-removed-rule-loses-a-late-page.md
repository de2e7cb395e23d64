# T261: removing a rule just after an outage loses the page for a breach in it

Area: Rules and the pager

An outside test that recorded pages under faults found it. It broke G11, R10 and R11.

## How it showed

A host was in breach for 70 s of an outage. Its alert fired early when the nodes were back, and the pager took it. Ten seconds later the group was renamed. The alert was resolved within its `group_wait`, and nobody was told. An outside Alertmanager got an `endsAt` 1 ms after the `startsAt`.

## The cause

A page is left firing at a destination for as long as it lasted. The pages of a removed rule ended at the group's last window. In a hold that lies before an early page's start, so the page had no length.

The rule that was broken: **the outcome goes by the time of the data, never by how far the group had come.**

It was broken in two more places. A rule that was dropped after its windows had caught up also ended its pages at the last window. So a breach that showed only there had no length, though on time it would have fired for up to an interval. And a new leader withdrew again, also the pages that had been found since the deletion.

## The fix

`step.pagesEnd` gives the one time at which a removed rule's pages end, whether it was deleted, renamed or given other labels: the time of the removal, less the time for which its windows wait. `Early` and `Define` carry it. A page that was first sent after the deletion is left to its windows.

The removal's own time was the first idea. But a punctual page reaches its destination a lateness after its start, so each young page would have outlived its deleted rule by that much, or by a whole `query_offset`.

## The cost

Two new fields in the log, from cluster version 10. A late page of a deleted rule now fires for its length, up to a turn, as any late page does. If its true end was still awaited at the deletion, it counts as having fired until then.

## The tests

`internal/ruler/removed_rules_test.go` has each way of removing a rule, with a real pager and an outside Alertmanager.
