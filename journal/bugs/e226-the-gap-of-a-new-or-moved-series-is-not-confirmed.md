# E226: the gap of a new pod, or of any series just after a resharding, is not confirmed

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault (one host's link is down for 85 s) within three scrapes after a deploy or a resharding. Default settings
- **Promise:** an alert "that starts while all of its series are silent: `time() - last_run > 600`, or `load > 5` with a `for` that ends in the silence" waits. The table excepts only a series that "ends with a stale marker, or has never been seen" (docs/rules.md, Confirmation)
- **Shown:** 3 of 3 runs, for both. The control, with the cut but an older pod and no resharding: 0 of 1

A new pod is not ready for its first three scrapes, and then is. Its host is cut off after the third. `pod_ready == 0` with `for: 1m` pages.

A tenant goes from one partition to eight, and one host is cut off 30 s later. `time() - last_sync_timestamp_seconds > 45` pages for each of its series, which are five minutes old and regular.

All samples arrive, 75 s late at most.

## The cause

Sure. `confirmer.allSilent` (`internal/rules/confirm.go`) counts a gap only if it is `Paced`, which takes four samples (`missedPoints` in `internal/watermark/overdue.go`).

`FindGaps` (`internal/query/scan/overdue.go`) sees one partition's part of a series. After a resharding, the new part is not `Paced`. The old part's gap is dismissed, since `latestPoint` finds a newer sample.

## The same mistake elsewhere

E229 is the same count of samples for slow series. E225 is the same split of one series, in early passes.

Join a series' parts before judging its timestamps. Where a series has too few samples, wait by the rhythm of its target's other series, or for the whole confirmation.

## The fix

Two samples are enough to show a step, and a series with one is awaited too. The node that has the part after a resharding lists its first sample, and the ruler joins the parts.

## The test

`TestTheGapOfANewOrSlowSeriesIsConfirmedToo`, `TestThePartsOfAReshardedSeriesHaveTheGapsOfTheWhole` and `TestASeriesHasNoGapForHavingMoved`.
