# W35: an Alertmanager that restarted lost a late page

Area: Rules and the pager

## How it showed

A breach that had ended in a hold was sent, and the Alertmanager restarted 10 seconds later, within its `group_wait`. It was told nothing more until the resolution, so nobody would have been paged.

## The cause

An Alertmanager keeps alerts only in memory, and pages were repeated only while they really fired. [W23's fix](w23-a-long-group-interval-outside.md) made the time without repeats longer.
And if the Alertmanager was down when its routes were asked for, they were not asked for again before the resolution.

## The fix

A page that is left firing is repeated like any other, but not to a tenant's own pager, which forgets nothing. After a delivery has failed, the routes are read again.

## The tests

`TestALatePageIsSentAgainToAnAlertmanagerThatRestarts`, in `internal/ruler/notify`, has both cases, and fails without either part of the fix. It runs no real Alertmanager.

## What it cost

One more alert a minute for each such page.
If a renamed group and its successor both have a long late page, a repeat of the one can follow the resolution of the other, and notify twice.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail without the fix, and showed that a restart just before the resolution lost the page. That is [W40](w40-a-restart-just-before-the-resolution.md), and is fixed.
