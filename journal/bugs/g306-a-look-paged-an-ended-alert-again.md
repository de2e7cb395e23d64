# G306: one host's late samples paged another host's ended alert again, if ALERTS did not have it

Area: Late data

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. A punctual host's alert had paged and been resolved. It paged again after another host was 60 s late, if the tenant had no room for `ALERTS`, or the alert had a label `alertstate`.

## The cause

A look took a spell that `ALERTS` lacks for one that has not paged. And it compared the labels of `ALERTS` without `alertstate` to the alert's with it.

## The fix

A rule's state keeps the span of the windows in which some of its `ALERTS` were left out. A spell in that span may have paged, so `TidemarkEarlierBreach` reports it instead. That also goes for a late breach which has not paged.

## The test

`TestALookPagesNoAlertAgainThatItCannotFindInAlerts`.
