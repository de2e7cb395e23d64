# The fourth fixes of 0.4, and what is left

Date: 2027-01-09. Kind: record. Status: current.

T1501, T1502 and T1503 are fixed, and T1500 in part. Outside tests found more bugs than that.

## What we learned

- **Term and index order nothing across a fork.** The fix of A49 uses them to decide whether a deletion came after a list of blocks. After a start from old disks that is wrong both ways: [T1522](bugs/t1522-a-restore-brings-back-deleted-points-after-a-fork.md) brings deleted points back, and [T1524](bugs/t1524-an-undone-deletion-erases-later-points.md) leaves later ones out. That place needs another design, in which a deletion names the history that it belongs to.
- **A tool that begins a rule anew must know what it had recorded.** Neither a [replay](bugs/t1520-a-replay-leaves-a-series-unended.md) nor a [restore](bugs/t1521-a-restore-leaves-records-unended.md) does, so neither ends a series.
- **One seed is no measure of delay.** We undid the fix of T1322 because seed 1 missed a limit. Without that fix, [eight of twelve other seeds](bugs/t1526-pages-are-late-after-a-short-pause.md) miss one too.

## What is still worse than in 1a1dfa2e

T1524, and [the earlier list](the-third-fixes-of-0.4.md#what-is-still-worse-than-in-1a1dfa2e). T1323, T1184 and T1421 have one cause: a Datadog host's tags can change, yet become a part of a series' identity as it is written. Adding them as it is read would remove that cause, and has not been tried.

## Leads

These come from reading the UI's source, and nobody has run them.

- Stat, gauge and table panels seem to use steps after the watermark, so a late sender could show as a false minimum.
- A rule's trial begins early by its `for`, but not by its `keep_firing_for`.
- A panel's remark `late:` pushes `rejected:` and `expired:` into its tooltip.

Real senders on overloaded processors are still untried. With three nodes on one core beside a busy loop for ten minutes, Prometheus, a pair, vmagent and a gRPC Collector got all 48 true pages and no false one, in each of two runs. But no backlog was seen.

## What has not been measured

The cost of the final code on the stand-in, in health and with a node killed.
