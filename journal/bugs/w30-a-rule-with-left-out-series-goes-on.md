# W30: a rule that reads left-out series goes on for the others, though promise R12 says that it stops

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. Promise R12 now says so. A reader of the series that have room still pages on time, as W9 demands, which `TestAnAlertOnAStoredSeriesIsOnTimeWhileItsRecorderOwes` asserts.
The sections below are from before that.

## How it shows

A tenant is a tenth over `max_series`, and the recorded series of host y is left out. The rule `each > 5` shows an error, and its alert for host x, whose series is stored, fires.
Promise R12 says of a rule that reads series which were left out that its alerts neither fire nor resolve.

## The cause

[W9's fix](w9-one-left-out-series-suspends-whole-rules.md) lets such a rule go on if each of its alerts depends only on series of its own.

## The test

`TestARuleThatReadsLeftOutSeriesFiresNoAlertMeanwhile`, in `internal/ruler`. It has the history of W9's test, and demands the opposite.

## What was tried

In that history R12 forbids the page while the series is left out, and W9 is that the page did not come. Undoing W9's fix would bring back a missed page, which is worse, so the fix stays.
Making the window wait leaves no series out, and so keeps both. But it breaks the rest of R12, as [W22](w22-a-total-with-left-out-series-misses-a-breach.md) tells.

So no fix is possible that keeps both R12 and W9's page. The two tests have one history. At 200 s one demands that the alert has not fired, and the other that it fires while the series is still left out, which may be for good.
To fire it some time between would break R12 just the same, only later. W22's fix has since let totals and joins go on too, where their result is exact, for the same reason.
