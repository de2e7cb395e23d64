# T1492: a receiver that hangs loses a page

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

An alert that arrives while a notification of its group hangs never pages, if it is muted before the retry and ends in that mute.

## How it showed

An outside test of the pager's fixes saw it once. With a 503 in place of the hang, the alert paged after its silence. Before the fix of [T1301](t1301-a-later-mute-lost-a-failed-page.md), both pages were lost.

## The cause

`missedByFailure` looks back only for the alerts that the failed attempt listed, and those that arrived after its `attempted_at`. The list is from the attempt's start, and the time from its end.

## What was tried

No fix yet. The wait for a retry also counts from `attempted_at`, so storing the start there would shorten the pauses for a receiver that hangs. The start probably needs a field of its own.

## The tests

`TestAnAlertThatArrivesWhileAnAttemptHangsIsOwedAPage` in `internal/pager/plan` is marked. `TestAnAlertThatArrivesAfterAFailedAttemptIsOwedAPage` is its control.

## A design that is not in the product

A failed notification can store when its list of untold alerts was drawn up, so that `missedByFailure` looks back from then. With that the marked test passed once. It needs a new field at cluster version 10, and was not ready in time for the upgrade tests. It may wrongly page an alert that stays inhibited by sources which end and fire again.
