# W81: a failing recorder moved, and its readers paged for the series that had been left out

Area: Rules and the pager

## How it showed

In an attack on [W61's fix](w61-a-failing-recorder-ends-its-gap.md). Series of `each` were left out, its rule began to fail, and it was then moved to another group, where it failed too.
`count(each) < count(load)` fired for 200 s. With room it did not.

## The cause

A gap says up to which window its rule has failed since. A rule that has left its group has no more windows, and its successor has no gap to prolong.
The old series go on, since they are handed to the successor. So the readers went by the short points that those ended with.
So they did if the old rule ran until it moved, and its successor failed from its first window, or only had that window later.

## The fix

The gap of a rule that has left its group lasts for as long as its last points are the newest, which is five minutes at most. A reader asks the metric itself, for the oldest time that it reads, whether a series still has such a point.
A query that fails for a limit counts as yes.

A series that was left out has no such point. So from cluster version 8 each recording rule keeps when it has had results: the first, and its latest run of failures. The gap also lasts while another rule of its metric has had none since the gap's end, and the reader asks that rule's partition.
A slow rule that works, but has had no window since, may be taking over or may only share the metric. The reader evaluates it for the gap's end, and is held if that gives a series which is not stored.
A rule that was made after the old one had left, by more than an interval and the tenant's lateness, was handed no series and does not count. If a rule has failed twice, nothing is known of the time before it last resumed, and a reader that is so far behind is held.

The gap itself says in which window its rule last had a result. A reader then looks for points of just that time, and does not take those of a slower rule for them. If that window is after the gap, the rule has replaced its short points itself, and nothing is asked.

A gap from before version 8, or a merged one, does not say that, so it lasts while any point of its time is the newest. Before that version it also lasts while the metric has no series, if some rule still records it. For a merged gap the old points are part of [W92](w92-a-merged-gap-holds-for-its-whole-span.md).

Early evaluation does not ask, and leaves such windows to the usual one.

## What is left

Until the upgrade is finalized, an alert can page up to five minutes too soon if all the series of the old rule were left out, another rule records the same metric, and the successor fails. The older nodes could not read what tells that from a rule that was only dropped.
At any version, a reader that looks back can misjudge a successor whose group has been edited, which is [W113](w113-a-finished-revision-takes-its-interval.md).

## The tests

`TestNoReaderGoesByTheShortLastPointsOfAFailingRecorderThatMoves`, in `internal/ruler`, edits the old group, deletes it, and has the catalog finish nothing. It pages without a fix. Each case also demands the page for the metric's absence once its points are gone.
`TestNoReaderGoesByTheShortLastPointsOfARecorderWhoseSuccessorFails` pages with the first fix alone. So do the slow successor, the offset and the rule without any stored series of `TestTheGapOfARecorderThatLeavesLastsUntilItsLastPointsAreReplaced`.
`TestNoReaderMissesTheSeriesOfAMovedRecorderThatStoredNoneOfASharedMetric` showed the case of a shared metric, and was marked as expected to fail until version 8. `TestAReaderWaitsForTheFirstResultOfAMovedRecordersSuccessor` has other successors, restarts, and a reader that is behind. `TestAReaderWaitsForTheNextWindowOfASlowRecorderThatTakesOver` pages unless the slow rule is evaluated.
`TestAReaderOfAMovedRecorderGoesOnUnlessASuccessorOwesAResult` and `TestTheOldPointsOfASlowerRecorderDoNotProlongAnInheritedGap` are the other side, and the second misses its page without the gap's `result`. `TestNoResultsAreKeptBeforeTheUpgradeIsFinalized` has version 7.
`TestTheReaderOfAMergedGapGoesOnOnlyIfTheSuccessorWorks` has a merged gap. No test has early evaluation or real processes in those five minutes.

## What it cost

One more query for each reader of the metric in each window, for five minutes after the gap of a rule that has left. A hold that begins in those minutes has no early pages from these readers.
They are held for that long too if another rule of the metric fails throughout, even one that has nothing to do with the move. The old series would then go on as well.

Version 8 has a rule's `results`, a gap's `result` in the rule state and the catalog, and the request `alert.recordings`. Each recording rule adds about 20 bytes to the log in its first window, and when it begins or ceases to fail.
Until a slow rule of the metric has had its next window, each group that reads it parses that rule's group and evaluates the rule, in each of its own windows.
A reader that evaluates windows from before the upgrade was finalized knows of no results then, and is held for the five minutes.

## What failed first

The first fix held the readers for five minutes whenever a rule was failing as it left, whatever came after it. That lost pages, which is [W84](w84-a-mended-recorder-holds-its-readers.md), and did nothing if only the successor failed.
The second fix took a metric without any series for the sign of a failing successor. That missed a shared metric, and caused [W85](w85-a-successor-without-series-holds-its-readers.md).

## How it was attacked

A second reader saw the first fix's test fail without it, found W84 and the slow successor, and wrote the second fix. A third saw the case without any stored series page falsely without the question whether the metric is absent, and found that this question can lose a page, which is [W85](w85-a-successor-without-series-holds-its-readers.md). They only read the code for merged gaps, and found no fault.

A fourth attacked the results of version 8. They found false pages for a slow successor ([W96](w96-a-slow-successor-is-misjudged.md)), and lost pages for a recorder that has since gone ([W97](w97-a-recorder-that-has-gone-holds-a-reader.md)), a window that waits ([W98](w98-a-waiting-window-asks-for-a-finished-group.md)) and a leader with an old catalog ([W99](w99-results-stand-still-under-an-old-catalog.md)).
With those fixed, five real nodes went from version 7 to the new build, back, and forward again while a rule had a gap, and were finalized. The rule then moved to a group where it failed, and a node was killed.
No false page came, and the readers paged for a breach once the successor worked. A second run, without the upgrade, counted 66 answers to `alert.recordings` from other nodes.
