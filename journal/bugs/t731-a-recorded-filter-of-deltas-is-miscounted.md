# T731: a recorded filter of deltas is miscounted

Area: Rules and the pager

## What happened

A recording rule that is not linear in its deltas, such as `orders > 0`, records samples that are still marked as deltas, so their `increase` is off by the ratio of the group's interval to the sender's. Record a `rate`, or `sum without (host) (orders)`.

## How it showed

It is what is left of [T101](t101-recorded-deltas-were-sampled.md), and 0.3.0 has it too. We found it by reading, as we took back the part of that fix which changed labels.

## What we tried

| Option | Why not |
|---|---|
| Take the mark off, as we first did | It renames running series, and breaks their joins with deltas. `increase` then takes them for a running total, which is no better. |
| Filter the interval's sums | It changes what a threshold means, and so who is paged. |
| Fail the rule | An alert on its bare name is right today, and would stop paging. |
| Sum the deltas that pass the filter | A subquery cannot visit each stored point, so it needs a new operation on the nodes. And it meets the two histories below. |
| Store each delta that passes at its own time | It serves both readers. But the points lie before their window, so a reader in another group would see them only if it is late. |
| Store them in the milliseconds just before the window | That would serve both, for a filter of single series. It is not built: early passes, `rules replay` and a restore's mending all take each recorded point for a window. |

## Two histories

A sender has a delta of 5 every 10 s, and `orders > 0` is recorded each minute. In one history an alert reads the recorded series by its bare name, with a threshold of 10. It is right today, and needs the stored value 5. In the other a panel takes its `increase`, which needs 30. The rule and its input are the same, and the reader may come only later.

A linear rule has this choice too, and takes the count. A filter, a `max` or a ratio says that its author means single values. Storing both would need a new kind of point.

## The second reader's verdict

An outside test of the fixes to pairs and SDK gaps read the histories. These are two readers of one history, told apart by their expressions. So they show only that one stored value cannot serve both, and not that no fix is possible.

## The fix

No stored value serves both readers, so the second is refused. The ruler asks the index whether a recording rule samples deltas: when it has new series, and every five minutes. If so, it notes the metric and the time in the tenant's `samplings`. `rate`, `irate` and `increase` of such points then fail with 422 and say what to record instead. The bare name works as before.

That also covers a rule that loses the mark, such as `sum by (host) (orders)`, whose `increase` was 0 for 150, a rule that passes such points on, and `rules replay --record`. An edit of the group ends the note, so a corrected rule has a rate from then on. Backups keep the notes.

| Option | Why not |
|---|---|
| Search for deltas in every window's batch | It costs each rule of gauges about a sixth more, as [T101](t101-recorded-deltas-were-sampled.md#what-it-costs) measured |
| A note that is renewed, like a rejection | A short lease writes to the catalog all the time, and a long one refuses a corrected rule for as long |
| Look at the running rules when a query comes | It knows nothing of deleted rules or replays |

If a sender changes to deltas and the rule's series stay the same, the note comes up to five minutes later. None is kept until an upgrade is finalized.

## The tests

`TestTheIncreaseOfRecordedDeltasIsRightOrRefused` in `internal/query`, and `TestARateOfDeltasThatARuleSamplesIsRefused` in `test/cluster`.
