# A replay over stale markers

`TestAReplayLosesNoPointWhereASeriesPassesBetweenTwoRules` wanted a corrected replay to lose 3 of 15 points to earlier markers, and to say so. Since [T925](../bugs/t925-a-stale-marker-stays.md) those give way. It now wants all 15 stored, and reads them.

## The second reader's verdict

Nobody has read it yet.
