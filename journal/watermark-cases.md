# Which of the watermark's cases are needed?

Date: 2027-01-01. Status: current, but the cases of losses and rolls have been replaced by [waiting by sources](waiting-by-sources.md).

**Problem.** The code that decides how long to wait for late data was the hardest in the product. A trouble had 17 fields, its cases had been added one failing test at a time, and nobody could say which still mattered.
We hoped to write them as a table, and to remove those that the simulation would not miss.

**What came of it.** [The tables](../docs/watermark.md) exist, and the code follows them. **No case was removed,** and the package grew by 115 lines. But trying found that some pages had become a quarter of an hour late.

## Rearranging without changing

Troubles and losses are replicated state. Removing one of their cases changes what applying an entry does, so both ways would have to be kept until the cluster version allows the new one. Only the reader's side can simply change.

So the first step changed no behaviour. A trouble now has its span, its sender, its `request`, its `backlog` and its `origin`. `Outlook.Series` was one function of 69 lines, and is now a list of gaps and one `switch` over each.
We ran the old package beside the new for 600,000 random ticks, and their snapshots, outlooks and causes were equal after every one. So were the watermarks of 6 million random series. That test needs both packages, and was not kept.

## Switching each case off

We put a switch on 47 conditions in the tables' code, and turned them off one at a time. The tests of `watermark` and `heartbeat` noticed 35. The other twelve:

| Cases | With them off | Verdict |
|---|---|---|
| Ten that make a reader wait longer, or a trouble reach further | All ten together: 4,000 seeds of `TestSimulation` and 400 of `mixed` pass | Kept |
| A hole waits only if the series' own sender may have failed | In `lagging-sender`, the slowest page of an arrived series took 106 s, and not 17 | Kept |
| A backlog from over a horizon ago explains no holes | No figure changed in four scenarios | Kept |

**The simulation is no reason to remove the ten.** For nine there is a history that the case alone gets right, such as a new series whose first points come last, or a restart that fails an older retry.
They need three or four things to coincide, which random faults seldom arrange. The tenth, the end of a loss's span while its roll is open, changes no watermark, but decides whether a user is told that the series is awaited.
The last row matters only where senders cannot be told apart, and every simulated agent reports for itself. Each of the twelve now has a test that fails without it.

## A late page that no test saw

The three long scenarios miss their target, so CI does not run them. [They had been](measuring-page-delay.md#the-last-measurements) at 107 s at p99, and 327 s at worst. Our run with nothing switched off was far slower.
Nearly all its slow pages, 169, were of `peak > 0`, where `peak` is recorded. In that scenario a host is now and then down for 25 s, which leaves a stale marker in its `peak`.

The cause was [a fix](taking-stock.md#in-the-rules) for joins (475fb11). A recorded series counted as complete only up to its first stale marker, since another might have replaced it. So one gap kept its alerts waiting for as long as any sender of the tenant was stuck.

| Option | Verdict |
|---|---|
| Take that fix back, and never evaluate a join on recorded series early | No new field, but those joins would wait in every hold |
| Tell the nodes whether a replacement could matter to the rule | **Chosen.** It cannot if each selector names its metric and no label is dropped. It is one more field of a scan, from cluster version 2 on |
| Also send the names of the labels that the rule overwrites | Not built. It would close most of the gap below |

| Seed 1, doubtful pages, p99 and worst in seconds | Before | After |
|---|---|---|
| `abandoning-sender` | 783, 942 | 107, 307 |
| The same, on a later commit with and without the change | 784, 963 | 106, 259 |
| `lagging-sender` | 246, 320 | 107, 317 |

In the first and the last row, the worst page of an arrived series rose from 17 s to 58 and 52, with p99 unchanged at 17. In the middle row it stayed at 17, and we did not trace the others. Both scenarios still miss their 110 s, in the middle row by one page of 1,757.
In the traces that we read, the remaining slow pages were of aggregates over the stuck sender, for windows just after its fault had ended.

**As first built, this gave up a promise.** An alert could resolve early if its recorded series was replaced by a late one that differed only in a label which the rule's own `labels` overwrite. A second reader would not have that.

| Option | Verdict |
|---|---|
| Count the overwritten labels as dropped | Safe, but every alert overwrites `alertname`, so all would be as slow as before |
| Send their names, and look for them on the series that ended | Misses a replacement that has gained such a label |
| Ask the recording rule which labels its series can have | **Chosen.** `max by (host)` can have no `severity`. A group's flow now lists the labels, so nothing more is parsed or sent with a scan |

The scenarios above record `max by (host)`, and so keep their gain: seed 1 of `abandoning-sender` gives 107 s at p99, and 259 at worst. An alert on a recorded `rate(x[5m])`, which may have any label, waits again. Nine cases of `TestARecordedSeriesThatHasComeBack…` failed before this change.
The labels are those of the recording rules as they are now. If an edit takes such a label away during a hold, the old series' end and the new one's start are in one write, but may reach their partitions a moment apart.
