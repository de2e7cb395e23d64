# Hours of faults

Date: 2027-01-01. Kind: record. Status: current.

**Problem.** No check of the promises had lasted over an hour, or crossed the hourly sealing at its true pace. What grows slowly would not have shown.

Each run had one virtual machine to itself, with the nodes and the checker on it. So power cuts were only simulated. All ran at true speed, with panels, items and every usual kind of fault, one after another. Tidemark's authors ran them, and not on the final code.

| Commit; seed | Load | Length; faults | Points; real pages | Broke |
|---|---|---|---|---|
| 2e47e97; 410102 | 3 nodes on 4 cores, hourly blocks | 125 minutes; about 180 | 41,359,560; 1,344 | Nothing |
| 2e47e97; 410101 | 4 nodes on 8 cores, varied senders, a block every 5 minutes in a bucket, and a deletion every 2 s | Stopped after 58 of 125 minutes | 14,314,440; not audited | **10 `not-visible`**, from minute 52 |
| 6101ced; 410101 | The same | 80 minutes; about 120 | 21,942,420; 2,559 | Nothing |

The second run showed the known wear of [deleting without pause](deleting.md#deleting-without-pause): the machine's load average rose from 3 to 14. We stopped it when that had been mended, and ran its seed again.
The load average then stayed under 5, and through 2,566 deletions the slowest query with a majority took 1.1 s. The shorter length changes the fleet and the faults a little, so it is not an exact repeat.

**Pages were late,** since a new fault often began before the hold for the last had ended. An evaluator with a fixed delay would have raised 449 and 266 false pages.

| Seconds, at the median, p99 and worst | Series that had arrived | Series in doubt |
|---|---|---|
| The first run | 16, 346, 451 | 158, 626, 760 |
| The third | 16, 308, 583 | 142, 566, 959 |

Those include the times in which no majority was alive. We did not trace the slowest.
