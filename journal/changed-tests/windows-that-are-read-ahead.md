# Windows that are read ahead, and a series that begins after a trouble

| Test | Change | Why |
|---|---|---|
| Every story of `test/sim/alerts` | "Early window" failed any query without an outlook while a point up to its window was still to come. A query that [reads ahead](../reading-ahead.md) may now do that. The run fails with the same words if its rule's window is then passed without a second query, which the old check judges | Such a query decides nothing by itself. The checks of watermarks and pages are as they were |
| `TestSeriesWatermark`, "born lately" | A series with a step of 4 s that began 40 s after a trouble's end had to wait. It no longer does. The case now has a step of 20 s, and waits. A new case has the old series wait while its sender catches up | The point before its first cannot have been in the trouble ([T1526](../bugs/t1526-pages-are-late-after-a-short-pause.md)) |
| Four of the scenarios in `heartbeat/testdata` | While the backlog of a refusal comes, the watermark stays where that had stopped it, up to 16 s further back | [V100](../bugs/v100-a-backlog-whose-oldest-points-come-last.md) |
| The three tests of [T1322](../bugs/t1322-an-sdks-gap-in-a-short-loss-of-a-node-pages.md) | Their partition is at cluster version 11 | The fix needs a flag in the outlook |

## The second reader's verdict

Open.
