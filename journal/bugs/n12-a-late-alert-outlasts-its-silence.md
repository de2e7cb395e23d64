# N12: a late alert paged although a silence had covered all its life

Area: Rules and the pager

## How it showed

A silence covered minutes 0 to 10, and an alert fired from 1 to 8. Rules were held until 11, and it then paged.

## The cause

The pager judged by the time of arrival, and was not told that the alert was over.

## The fix

The ruler tells a pager the true end of a page that it leaves firing, as soon as it knows it. The pager mutes such an alert if silences and time intervals covered all of it. If the end is not known by the first flush, the alert pages, since it may still be firing.

## The tests

`TestALateAlertThatWasSilencedAllItsLifePagesNobody`, in `internal/ruler/notify`, is the case that showed the bug. It and `TestALateAlertPagesUnlessItWasMutedAllItsLife` failed on the code from before the fix.

## What it cost

A new field, at cluster version 3, and one more post for a late page.

## What failed first

Nothing.

## How it was attacked

The second test has two silences that meet, two with a gap, and ones that miss the start or the end. It learns the end two seconds after the start.

A second reader ran the case that showed the bug again, and it passed. Nothing else was tried.
