# U902: an alert on a range of records paged for a gap that had been filled

Area: Rules and the pager

## How it showed

It is the neighbour of [U901](u901-a-new-leader-paged-for-the-records-of-a-gap.md), and was tried on fake time. A recorder counted two hosts every 5 s, and one host's points came up to 40 s late. No leader changed.

| The alert's interval | False pages, for three starts of the gap |
|---|---|
| 15 s | 1 |
| 30 s | 2 |
| 60 s and 120 s | 3 |

On real nodes, such an alert with an interval of 30 s paged in two tenants of eight. One of those came before any fault.
Release 0.4.0 has no confirmation, and pages for any such gap.

## The cause

The alert learns that records are short only by seeing the gap itself. The recorder, which did meet it, tells nobody.

## What fixed it

Nothing is remembered any more: [every change of an alert on records is checked](../short-records.md). The test is `TestARangeOfRecordsPagesForNoGapThatWasFilledBetweenItsWindows`.
