# Windows that are read ahead, and a series that begins after a trouble

| Test | Change | Why |
|---|---|---|
| Every story of `test/sim/alerts` | "Early window" failed any query without an outlook while a point up to its window was still to come. A query that [reads ahead](../reading-ahead.md) may now do that. The run fails with the same words if its rule's window is then passed without a second query, which the old check judges | Such a query decides nothing by itself. The checks of watermarks and pages are as they were |
| `TestSeriesWatermark`, "born lately" | A series with a step of 4 s that began 40 s after a trouble's end had to wait. It no longer does. The case now has a step of 20 s, and waits. A new case has the old series wait while its sender catches up | The point before its first cannot have been in the trouble ([T1526](../bugs/t1526-pages-are-late-after-a-short-pause.md)) |
| Four of the scenarios in `heartbeat/testdata` | While the backlog of a refusal comes, the watermark stays where that had stopped it, up to 16 s further back | [V100](../bugs/v100-a-backlog-whose-oldest-points-come-last.md) |
| The three tests of [T1322](../bugs/t1322-an-sdks-gap-in-a-short-loss-of-a-node-pages.md) | Their partition is at cluster version 11 | The fix needs a flag in the outlook |

## The second reader's verdict

**The simulation's new check was weaker, and has been mended. The other three stand.**

- The old "early window" forbade a way of working, where the promise is about pages, so it could be replaced. But its successor ran only in the final audit, which the stories of outages never reach. It now runs after each change of a group. A query that reads ahead had also lost the check that its window is not in the future.
- "Born lately" demanded a wait that nothing promises. Both sides of the new bound have a case.
- The four scenarios hold the watermark further back, and let it go at the same times.
- T1322's tests lost their marks, and assert what they did.

No story has 200 tenants, so none reaches what a crowded node does. With that number set to 1, twenty tests passed at `-seeds 60`, and none paged falsely or lost a page. One failed by [V1251](../bugs/v1251-rules-stood-for-as-long-as-the-date-was-ahead.md).
But `TestALossEachMinuteAmong24NodesDelaysNoPageAboutAHostsOwnValues` then had a page 54 s late, so its 10 s hold only for a node that is not crowded.

## A third reader, on the mending

The second reader made that change, in 7ab5303e. **It is stricter than what it replaced,** by reading. A group passes a window only in `judgeWindows`, so the check there sees all that the audit did, and the clause for a group without lanes only keeps it from judging one that has yet to run.
It has a blind spot, as it had before: a short read counts only once all of the team's groups have passed its window, and any group's second read of that expression clears it. A story that ends with one group stuck is not judged.

The commit's verdicts on U511 and U701 follow from their pages, and claim no run.

## Seen to fail

A fourth reader agrees with the third, and ran it. With `Outlook.IsOnTimeSince` made always true, so that a result which was read ahead outlasts a late write, 2 of the first 40 seeds of `TestSimulation` failed with "early window: ... and never again". Without that fault all 40 pass.
