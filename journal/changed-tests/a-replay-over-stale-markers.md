# A replay over stale markers

`TestAReplayLosesNoPointWhereASeriesPassesBetweenTwoRules` wanted a corrected replay to lose 3 of 15 points to earlier markers, and to say so. Since [T925](../bugs/t925-a-stale-marker-stays.md) those give way. It now wants all 15 stored, and reads them.

## The second reader's verdict

A second reader finds that the old test was wrong, since it required the loss that is T925. The new one has the same input and is stricter: it wants exit 0 and all 15 points, and reads back the 30 that the series must then have. It counts them and does not compare their values, and it no longer covers a replay's report of points that were refused.
