# T1304: an edit of the routes lost the pages that a failing receiver was owed

Area: Rules and the pager

## How it showed

An outside check of the promises found it, in 2 of 2 runs, and also in 1a1dfa2e. A receiver answers 503 until second 100. An alert fires from 10 to 30, and at 50 its route's `group_by` gains a label. The receiver never heard of the alert.

## The cause

The edit put the alert in a new group, which is not told of what had ended before it. The old group's record was forgotten. A new route, a renamed receiver, or a page that was owed after a mute went the same way.

The broken rule: an alert that fires reaches somebody.

## The fix

A failed attempt lists the alerts that it would have paged for. When an alert has left the group whose record owes it a page, the debt moves to its new groups for the same integration. If it no longer reaches that, the debt goes to those of its groups that have no record yet. A debt does not move while an attempt is under way.

## What it cost

A field in the record, from cluster version 10. An edit that both renames a failing receiver and regroups the alert can repeat the page at its other receivers.

The list is that of the last attempt, so it lacks an alert that came and went between that and the edit. If an edit takes the alert from its receiver, and leaves it only in groups that have records, those are taken to have been told.

## The tests

The scenario `failing-and-edited` of `TestScenarios`, and `TestAnEditDuringARetryPagesAgainOnlyIfThatFails`, in `internal/pager/plan`.
