# T1492: a receiver that hangs loses a page

Area: Rules and the pager

## How it showed

An outside test of the pager's fixes saw it once. With a 503 in place of the hang, the alert paged after its silence. Before the fix of [T1301](t1301-a-later-mute-lost-a-failed-page.md), both pages were lost.

## The cause

`missedByFailure` looked back only for the alerts that the failed attempt listed, and those that arrived after its `attempted_at`. The list is from the attempt's start, and the time from its end.

## The fix

A failure now stores `listed_at`, and `missedByFailure` looks back from then. The wait for a retry still counts from `attempted_at`: storing the start there would have shortened the pauses for a receiver that hangs.
The field needs cluster version 11, so the bug stays until an upgrade is finalized. It was first built for version 10, and was not ready in time for that release's upgrade tests.
It may wrongly page an alert that arrives during the attempt and stays inhibited by sources which end and fire again, as already happened to one that arrived just after it.

`TestAnAlertThatArrivesWhileAnAttemptHangsIsOwedAPage` fails without the fix. `TestAnAlertThatArrivesAfterAFailedAttemptIsOwedAPage` is its control.
