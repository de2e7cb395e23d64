# W81: a failing recorder moved, and its readers paged for the series that had been left out

**Part of this bug is open.**

## How it showed

In an attack on [W61's fix](bug-w61-a-failing-recorder-ends-its-gap.md). Series of `each` were left out, its rule began to fail, and it was then moved to another group, where it failed too.
`count(each) < count(load)` fired for 200 s. With room it did not.

## The cause

A gap says up to which window its rule has failed since. A rule that has left its group has no more windows, and its successor has no gap to prolong.
The old series go on, since they are handed to the successor. So the readers went by the short points that those ended with.
So they did if the old rule ran until it moved, and its successor failed from its first window, or only had that window later.

## The fix

The gap of a rule that has left its group lasts for as long as its last points are the newest, which is five minutes at most. A reader asks the metric itself, for the oldest time that it reads, whether a series still has such a point.
If all the series were left out there is none. The gap then lasts while the metric has no series, if some rule still records it. A query that fails for a limit counts as yes. No format changed.

Early evaluation does not ask, and leaves such windows to the usual one.

## What is left

All the series of the old rule may have been left out, while another rule records the same metric. If the successor then fails, an alert can page for the missing series up to five minutes sooner than it would with room, and so for a failure that ends meanwhile.
`TestNoReaderMissesTheSeriesOfAMovedRecorderThatStoredNoneOfASharedMetric` is marked as expected to fail.
The points are then those of a rule that was only dropped, whose readers must go on. To tell the two apart, a rule would have to keep the window of its first result. That was not built.

## The tests

`TestNoReaderGoesByTheShortLastPointsOfAFailingRecorderThatMoves`, in `internal/ruler`, edits the old group, deletes it, and has the catalog finish nothing. It pages without a fix. Each case also demands the page for the metric's absence once its points are gone.
`TestNoReaderGoesByTheShortLastPointsOfARecorderWhoseSuccessorFails` pages with the first fix alone. So do the slow successor, the offset and the rule without any stored series of `TestTheGapOfARecorderThatLeavesLastsUntilItsLastPointsAreReplaced`.
No test has a merged gap, early evaluation or real processes in those five minutes.

## What it cost

One more query for each reader of the metric in each window, for five minutes after the gap of a rule that has left. A hold that begins in those minutes has no early pages from these readers.
They are held for that long too if the successor works but the metric has no series, which is [W85](bug-w85-a-successor-without-series-holds-its-readers.md), or by the old points of a slower rule that records the same metric, if the gap was taken over from an input or merged.

## What failed first

The first fix held the readers for five minutes whenever a rule was failing as it left, whatever came after it. That lost pages, which is [W84](bug-w84-a-mended-recorder-holds-its-readers.md), and did nothing if only the successor failed.
By the code it did cover what is left, if the old rule was failing too.

## How it was attacked

A second reader saw the first fix's test fail without it, found W84 and the slow successor, and wrote the present fix. A third saw the case without any stored series page falsely without the question whether the metric is absent, and found that this question can lose a page, which is [W85](bug-w85-a-successor-without-series-holds-its-readers.md). They only read the code for merged gaps, and found no fault.
