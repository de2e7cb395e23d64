# U902: an alert on a range of records pages for a gap that has been filled

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

An alert on a range of a recorded series, such as `min_over_time(hosts[3m]) < 2`, can page for a gap that was filled within `confirm_seconds`. That happens if none of its group's windows was evaluated during the gap, or if its leader has changed since. An alert on the senders' own series, or on a recorded series without a range, does not.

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

## What could be done

If a range of records were made again in the recorder's own windows, the result would be exact. Every change of such an alert could then be checked, and nothing would need to be remembered. That takes a subquery with the recorder's phase, and costs one evaluation of the recorder for each record in the range. It has not been tried.

## The test

`TestARangeOfRecordsPagesForNoGapThatWasFilledBetweenItsWindows` in `internal/ruler` is marked.
