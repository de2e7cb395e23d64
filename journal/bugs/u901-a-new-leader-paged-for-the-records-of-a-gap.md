# U901: a new leader paged for the records of a gap that had been filled

Area: Rules and the pager

## How it showed

In the story `unseen-gaps`, hosts fall silent for up to 25 s and then deliver their points, under a [confirmation](../confirmation.md) of 35 s. With seed 9120 at 9d220299, `hosts:count < 4` paged in four tenants of eight, after a node was killed or all were.
The six rules that read the hosts' own series held.

## The cause

A recording rule does not wait for a gap, so its records stay short. Its readers are checked against its expression, but only in windows for which their leader has seen the gap. That was kept in memory, and a filled gap leaves no trace.
The oracle did change leaders, but only those of the recorders' partition. Once it moved the readers' too, it failed for two seeds of four.

## The fix

A new leader takes every record from before its time for one that may be short. So does an edited group.

| Option | Verdict |
|---|---|
| Log the windows that may read short records | By argument only. It needs a new format, and the leader may die before it has seen the gap |
| Check every change of an alert on records, always | By argument only. A range of records is made again by a subquery, whose steps are not the recorder's windows, so it can miss a short breach |
| After a takeover, check every change that reads older records | Built first. It has the same flaw, after every move of a leader and with no gap at all |
| The same, but only where the recorder is evaluated in its own windows | Built next. It doubted the five minutes of a lookback after each new group too, and so filled a hole that `rules skip` had left, which a test forbids |
| The same, and only if one of those windows is from before the takeover | Kept |

We had thought that such a result differs from the record only if points have come or gone since. `TestAHoldChangesOnlyWhenAPageIsSent` showed otherwise. A recorder that had been deleted still stood in for its series, as long as a hold kept it in the catalog.
After a move with new labels, a sum then counted twice, and an alert resolved 30 s late. That could happen after any gap, and is fixed too.

It costs one more query for a window from before the takeover in which such an alert changes. A window that was skipped before a takeover is still filled in, if its readers had not passed it. That left ranges of records ([U902](u902-a-range-of-records-pages-for-a-filled-gap.md)), and [a design without memory](../short-records.md) has replaced it.

## The tests

`TestANewLeaderPagesForNoRecordOfAFilledGap` and the oracle `TestFailuresThatNothingSeesStartAndEndNoAlert`, in `internal/ruler`.
