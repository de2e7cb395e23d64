# A69: 13 second values in an upgrade were not traced

Area: Queries, the UI and the commands

**Traced, and gone with the release that had it.**

## What was wrong

The story `upgrade` had 49 second values that were not refused as such. 36 got 2xx from the old release, and 13 were not traced.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## The trace

The story's second values are requests that repeat an acknowledged one with other values, and have no bad point. The judge wants 400 with `conflicting_values`, so the 13 got a 400 with other words. The run upgraded from 8159ec6b, whose intake knows a leader's outcome 9 only for deltas, and calls it `conflicting_deltas`.

We built 8159ec6b and 203c7be4, the last commit of that check, and ran one node of the first beside two of the second. Each of 60 series got a value, and then another for the same millisecond:

| Intake | 2xx | 400 `conflicting_values` | 400 `conflicting_deltas` |
|---|---|---|---|
| 8159ec6b | 14 | 0 | 16 |
| 203c7be4 | 7 | 23 | 0 |

So an old leader acknowledged, as was documented, and a new leader behind an old intake refused under the wrong name. We no longer have the record of the 13 themselves. No value was lost without a 400, and no release that can share a cluster with this one has either behaviour.

The story `upgrade` was played again from 9bd76629 to 3b3af25b, with the new seed 660301. All promises held, and B12 was judged 13,346 times.

## What the trace found beside it

A request with both a bad series and a second value was told only of the bad one. A sender that always has a bad series would never hear of `conflicting_values` or `conflicting_senders`. The error now has both, and `TestABadSeriesDoesNotHideARefusalOfAnother` in `internal/intake` shows it.
