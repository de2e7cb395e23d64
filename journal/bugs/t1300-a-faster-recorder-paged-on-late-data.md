# T1300: after a recorder's interval was shortened, its reader paged on late data

Area: Rules and the pager

## How it showed

An outside check of the promises found it, with default settings, and also in 1a1dfa2e. One window of a 60 s recorder catches a spike. The interval goes to 10 s, and the site is cut off. A reader with `for: 30s` paged, though the series was back to 0 after 20 s.

Our test found the same if the recorder is deleted, or a faster group also records the series.

## The cause

An early pass took a recorded series for complete until its last point plus the spacing of its past points. The broken rule: an early pass decides only what late points cannot change.

## The fix

The catalog knows when each group began or ceased to record a metric at its interval. The reader tells the nodes the latest such time, and the least of those intervals. A series whose last point is earlier is complete only up to that point. For any other, the spacing is at most the interval.

## What it cost

Two fields in a scan's request, which a node of the last release ignores. In a hold, a reader's page can wait once for the recorder's first window after a change.

## The tests

`TestAReaderDoesNotTrustTheSpacingOfARecorderThatHasChanged` in `internal/ruler`, and `TestTheNodesLearnThePaceOfARecordedSeries` in `internal/query`.
