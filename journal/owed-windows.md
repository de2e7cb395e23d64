# What becomes of a window that a recording rule cannot finish?

Date: 2027-01-08. Status: current, but the code that read version 8's gaps [has been replaced](the-gaps-of-version-8.md).

**Problem.** A group had one next window. So when a recording rule lacked room, was set aside or needed a lost block, the window committed without its output, and the rule noted a *gap*, which suspended its readers.
A breach in that time never paged. And the hole belongs to the metric while the note belonged to the rule, so every move, edit and recovery had to hand the note over.
Four cluster versions had each mended some of those handovers, and eleven bugs were still open: [W22](bugs/w22-a-total-with-left-out-series-misses-a-breach.md), W30, W43, W54, W92, W93, W113, W120, W121, W122 and [D15](bugs/d15-lost-block-stops-a-group.md).
Several of their pages argue that no fix is possible. Each such argument begins with a hole that has been committed.

**Invariant.** A recorder's window is *owed* or *final*, and no window of a reader commits before all that it can see is final. So a fault changes only when a page is sent.
Only a person gives a window up, with `tidemark rules skip`. That leaves a plain hole, which nothing remembers.

## The options

| Option | Result |
|---|---|
| Keep gaps | In 9 of the oracle's first 12 histories, the faults changed the pages. |
| The whole group owes the window | About fifteen lines. But one recorder then stops every rule of its group, and of each group that reads any of those. That makes D15 the common case. |
| Give up by itself, after a time or once a successor works | Not built here. The reader then judges a hole, which is the false page that gaps were made to prevent. |
| A next window for each rule | Not built. A healthy window's entry takes 19 bytes whatever the number of rules, and edits, rewinds and batches all rely on one next window. |
| **Owe, and stay behind in a lane** | The faults changed neither pages nor points in any of 240 histories. A group that never owes writes the same entries as before, less the gaps' fields. |

## Lanes

A lane is one more `rulestate.Group`, with a job of its own, so it passes through edits, rewinds and early passes by the code that a group uses. Four choices kept that small.

- **Nothing works out in advance which rules must stay behind.** D15's page proposed a closure over the readers. But an edit can make any rule a reader later, and so can another group's lane.
  Instead each window asks, rule by rule, whether it reads something that is behind, or would overwrite what an earlier rule has yet to read. The rules that fail that test leave in the entry that commits the window for the others.
- **There is no operation to rejoin.** The state joins any two lanes that have the same revision and next window. So the lane that is furthest behind never waits for another, and there is no deadlock.
  An operation that was made for other members is refused by their checksum.
- **Members are names, not rule keys.** A rule that gets a new label has a new key. In the main lane it would write ahead of its predecessor, whose stale markers would then collide with its points.
- **The main lane always goes on, even empty.** A reader waits for main lanes as a whole group, and for side lanes rule by rule. So a healthy tenant never splits, and nobody guesses by a timer whether a delay will last.

An owed window is tried once in an interval, or every 30 s if that is sooner. With its early pass, the rule is queried at most twice as often as when it is well, which a test asserts.
A waiting reader asks for its dependency's progress every 2 s, as before.
In the simulated world, 50 recorders with a reader each made 1,000 queries in five healthy minutes, and 994 while all owed. The whole simulation took 0.63 to 0.66 s of processor time in three healthy runs, and 3.9 to 4.0 s while they owed. We did not profile the difference.
Scaled up, one such pair in each of 30,000 tenants would take about eight cores in all. That was not run, and a real network would add to it.

All recorded series now share one ceiling, twice `max_series`. At the old 110%, a modest burst would have held their readers.

## The oracle

`TestFaultsOfRecordersOnlyDelayPages` plays a random history twice, with and without faults, and demands equal pages, with their starts and ends, and equal recorded points. A history has a mixed group of nine to eleven rules, a chain of three groups, edits, moves, elections and restarts.
Its faults are no room, a costly query, a bug, a lost block and a bucket that is down, and in every third history also outages of senders, writes and the log. In the others, a rule that reads no faulty input must stay on time. `-owed.seeds` asks for more.

| What it found | In | The mend |
|---|---|---|
| A side lane took itself for another group, and so spared its own series their stale markers | 4 of 12 histories | It asks the graph by its group's ID |
| A late handover ended series for a revision that never had a window | 1 of 60 | The next revision decides |
| A late reader knew that a rule would be added again, and so took its metric to be recorded | 1 of 60 | It leaves out the edits that a punctual window would not have known |

The last two do not depend on lanes, and by reading, any long hold had them.

Before it had outages, we compared it with gaps, and took out four guards, one at a time. Without the wait for other lanes it failed in 9 of 12 histories, and without holding back a later writer in 8.
It missed the other two, which now have tests of their own: storing a rule's output before a later rule overwrites its input, and not recording a series ahead once it has been left out.

By hand, we upgraded three real nodes of 8159ec6b while 300 recorders lacked room, rolled one back, and finalized. At each of six looks, four readers that would fire for a short count were inactive, and no unrelated alert was held. The recorders then owed their windows, and made them up once they had room.

## What we guessed wrong

- **That the gaps' code could go now.** Version 8 has no entry for a lane or a skip, so a node that owed a window during an upgrade would stop the whole group, with no way out. And a new node that ignored an old node's gap would page for it.
  So version 8 makes gaps exactly as before. They are also still *read* at version 9, or finalizing would page for every recorder that is set aside at that moment. That is about 2,700 lines in the `v8_*.go` files.
  A cluster that was founded at version 9 never has a gap. The writers can go with the next release, and the readers once old holes no longer matter.
- **That the new ceiling could apply at once.** At version 8, unread series would then take the room whose lack makes a gap. So the old ceilings last until the upgrade is finalized.
- **That "may read" was exact enough.** On real nodes, `{__name__=~"m0.*"}` made an unrelated alert wait for room for its `ALERTS`, since the check for one series ignored patterns. With gaps that had been harmless. The oracle has no such selector.
- **That two false pages were new.** We ran 43 of the old tests of gaps at version 9. Two paged for an absence after a move to a group of five minutes. Both do so without any fault too: the old series really end before the slow group's first window.

## What it costs

A window that can never be evaluated holds its readers until somebody skips it, or a correction makes it up, as told below. `TidemarkAlertsDelayed` and `tidemark rules list` name the command.
A total in the recorder's own group waits for room, where it used to go on with the values that were left out. So does an alert whose `ALERTS` another rule reads, unless it can be evaluated early.
Input that is deleted or expires while a window is owed changes the result, as in any hold.

## How it was attacked

A second reader worked in the simulated world, and ran no real nodes.

| Tried | Result |
|---|---|
| The oracle with one host's sender held, so that every lane has early passes | 39 of 40 histories held. The other is in the next row. |
| A recorder is added with an `absent` alert during a hold, and leaves its group before the hold ends | **A false page.** The rule state had forgotten the rule's first window, so the late reader judged the time before it. This was the second break in that place. A late reader now takes first windows from the catalog's revisions alone, which are kept until it has passed them. |
| Every use of a lane's state by its group's ID | The dispatcher looked only at the main lane, so it stopped repeating a resolution once the rule stayed behind. Mended. |
| A team corrects its costly recorder | **No page came until a skip,** and the metric stayed empty. Mended, as below. |
| A move to a group of one or five minutes, without faults, at nine moments and in three orders | No page in 54 runs. It pages only if the rule is added well after its deletion, or the interval is over the lookback. By its source, Prometheus marks the series stale in every such move, so this is no bug. |

**A correction now makes up the owed windows,** as if it had been made when the debt began. The old expression must fail after the new has worked, so a fault that passes still changes nothing.
Our first version lacked that last try, and the oracle caught it in 1 of 120 histories: the old expression was still set aside when the fault ended. All 120 now hold.
Nothing is given up: the readers judge real values, and a breach in that time pages. Two corrections would page falsely, and still wait for a skip. One changes the unit, and the threshold of a reader with it. The other reads a new metric, which has no past.
The minute's wait lets the other groups of one `rules apply` arrive. A rule that lacks room gets no such help, since its old series are partly stored and would be counted beside the new.

Two doubts were only read. An alert whose `ALERTS` are read waits for room, but senders are refused at half that ceiling, so it takes a runaway recorder or a node without memory, and `TidemarkAlertsDelayed` says so.
The cost above is paid only by tenants that owe. We left both as they are.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- A lane is easily taken for its group. Operations, `Ahead` and leaders' statuses take the lane. The graph, pages and the catalog take the group, and `Rules().Group(id)` is only the main lane.
- A recorded series that is left out holds its window, so `intake.Writer.Write` must never report a conflict for the class `Derived`. No test of the ruler guards that.
- The oracle lacks unaware leaders, wrong dates, groups in a cycle, negative offsets and `@`, twins, deleted alerts, skips, and a recovered catalog. With a cycle, or a negative offset on the group's own output, a late lane may see newer values than a punctual one.
- A selector without a metric name is held by any recorder that owes. A side lane whose handover is owed waits without early passes.
- A skip does not take back points that were recorded ahead, and a correction leaves them as the old expression gave them. A bucket that is only down cannot be skipped.
- Lanes are bounded only by the number of rules, and a waiting one polls every 2 s. Owing took six times the processor time in the simulated world, which was not profiled.
- `rules list` does not show a deleted group that still owes, though `TidemarkAlertsDelayed` does. The UI shows a split group by its slowest lane.
