# Why should one sender's trouble delay every alert?

**Problem.** Tidemark avoided false pages by stopping a whole tenant, or all of them, and ordinary events kept them stopped. One upload abandoned every 80 s stopped a tenant's pages
for as long as we watched, though no rule read that agent. A node that crashed every minute made pages up to 535 s late, and a fault every 30 s up to 1,265 s.
Yet an alert about one host needs only that host's points, and a shard can see whether it has them. Read [the first design](late-data.md) before this page. [On call](../docs/on-call.md#how-the-waiting-works) has the rules as they now stand.

**What won.** A partition remembers *troubles*: spans of time whose points may have been turned away. The tenant's watermark still stops at the oldest, and every group is still evaluated behind it, in order.
But while it is held, an *early pass* runs ahead. Its queries carry the troubles to the shards, which look at the timestamps of each selected series and name those that lack a point in one.
The ruler works out from the expression which outputs those series could change, and pages for all the others. When the group catches up, it adopts those pages instead of sending them again.

## Store a cursor, or read the timestamps?

Our first model kept 16 bytes for each series: the last point before a gap, the interval, and a bitmap of the points beyond. The other way stores nothing, and finds the gaps when a held tenant is read. We built both.

| | Stored cursor (1207c51) | At read time |
|---|---|---|
| Series table, bytes a series | 77.5 | **61.5**, as before |
| Resident, bytes a series | 245 to 250 | **about 230** |
| Append, ns a point (noisy) | 327 to 347 | **285 to 318** |
| Scan, ns a series | not built | 680 to 800, and 1,260 to 1,620 while the tenant is held |
| Jitter of a fifth: missing points passed over, of 10,000 | 340 | **0** |
| The same: waited though nothing was missing | 3,135 | **0** |
| One straggler in a backlog of 10 minutes: waited though it had come | 10,000 | **0** |

The cursor has to guess the interval from points as they come, in any order, and can never take a guess back. The reader sees five minutes of them, sorted. Both wait for a series that is irregular.
A better cursor could be built, but it would still be paid for in good health, by every series.

One byte is stored after all, in the record's padding: how late the series' recent points were. The troubles that a query carries are a moment older than its read, and a sender with a backlog moves on in that moment.
Without the byte, the simulation paged falsely.

**In cores** it costs nothing in good health, since no early pass runs. On one node with a tenth of the stand-in, on a shared machine, the process took 0.35 to 0.38 cores.
With a stuck sender in every one of its 100 tenants it took 0.34 to 0.43 over six minutes, with no false or missed page of 80. The group's own windows are evaluated later, so each held window is paid for twice.

## What the early pass remembers

At first it remembered nothing, and replayed every window since the tenant's watermark with one range query. A new leader then needs no state, which is still so.
But a sender can be stuck for hours, and each pass cost more than the last. Now a pass leaves behind its state as of three minutes ago, and replays everything only now and then.

## Series that have never been seen

No shard can say that they are missing, so they decide how long `absent` and wide aggregates wait. The model paged falsely 1,250 times without a wait for them. What we do depends on what is known:

- When Tidemark itself refuses, or loses an intake, any sender may be affected, and they are awaited throughout.
- When one sender fails, they are awaited for one retry horizon. After that only the series that a refused request named are. This gives up a little safety, which [the guarantees](../docs/guarantees.md) list.
- When the failed request is seen to be stored, through any intake, its trouble ends at once. With one upload abandoned every 7.5 s, that took the median of doubtful pages from 100.5 s to 17.7 in the simulation.
  A request is known again by its first point, so the part of an upload that did arrive is decoded. If that has no whole point, the trouble runs its horizon.
  On real processes, whose senders cut small bodies in half, the median was still 100 s, which misses the target of 20.

## Delays in the simulation

Seconds from a window's end to Alertmanager, as median / p99 / worst, over three seeds at bf8ab0f. Good health gives 16.6. [The classes and targets](../docs/guarantees.md#how-late-a-page-may-be) are in the guarantees,
and [the figures from real processes](measuring-page-delay.md), some of which are worse, have their own page.

| Fault | Worst before, from the breach | Own series arrived | Doubtful |
|---|---|---|---|
| One upload in 10,000 abandoned | not run | 16.7 / 18.2 / 18 | 17.6 / 29.2 / 30 |
| A node restarts in 5 s | 121 | 16.3 / 18.3 / 18 | 17.6 / 107.1 / 108 |
| A node pauses for 6 s | 121 | 16.4 / 18.2 / 18 | 17.6 / 107.2 / 108 |
| A node crashes every minute | 535 | 16.3 / 20.2 / 31 | 17.7 / 107.5 / 112 |
| A node and a third of the hosts are lost | 727 | 16.6 / 17.7 / 97 | 16.6 / 101.4 / 107 |
| A link is cut | until it ends | 16.8 / 17.9 / 18 | 16.7 / 17.9 / 20 |
| A fault every 30 s | 1,265 | 16.5 / 28.9 / 277 | 72.3 / 292.3 / 302 |
| One sender at half speed | until it ends | 16.6 / 19.2 / 108 | 106.1 / 108.3 / **355** |
| One sender over `max_series` | until it ends | 16.4 / 18.2 / 850 | 106.2 / 749.5 / **1,214** |
| One sender abandons every upload | until it ends | 16.6 / **385** / 1,015 | 106.2 / 1,219 / **1,303** |

**The bold figures miss their targets,** and we kept the misses. A stuck sender's points stop at some moment, and nothing says which series are that sender's. So a host that died, or had a hole, at about that moment
looks just like it. All its alerts, and its service's, wait for as long as the sender keeps trying. Later windows could be judged without the hole, but if it were then filled, a page before them would be out of order.
The simulation has a host die every few seconds, so it always finds some. A new pod also waits one horizon while troubles go on, since its interval is not known yet.

## What went wrong

Each of these was a false page or a false resolution in a test, unless it says otherwise.

- **An irregular series seemed whole.** Taking the shortest interval as the rule passed over a missing point in 24 of 10,000 trials. Now most intervals must agree, or every stretch counts as a gap.
- **A shortcut hid a newcomer.** To save work, a full replay skipped rules whose doubts had not changed. A series that had been refused for the limit was in nobody's doubts. The shortcut is gone.
- **We dropped the trouble of an old backlog,** thinking that the late byte covered it. A sender whose answer was lost backed off for longer than the byte lasted.
- **A host that was down, came back and got stuck** had stopped before its trouble began, and was given up. Now series that stopped up to a horizon earlier are awaited too, and more aggregates wait.
- **A quick restart struck an old retry** of a sender that knew one node, after its newer requests had made it look present. That was an early watermark, in one of 542 mixed runs.
- **Regular expressions were not compiled** on the way to judging series. The simulation does not use that path, and no test of it had one. On real processes such queries took 10 s while their tenant was held. No page was false.
- **Merged troubles lost their hosts.** After 64 refused requests, one pattern matched every host, and alerts that aggregate by host were late. Keeping hosts apart took the p99 of arrived series from 218 s to 18.
- **Young series looked tied to one node.** After eight random sends, 16% have not changed intakes often enough to count as behind a load balancer, and a few dead ones held 7 of 12 tenants for 11.5 minutes.
  Where most of a tenant's series do change, one recent change now suffices. Series that end when they are younger still can hold a small tenant for 10 minutes. 11 of 300 mixed runs fail for such a roll call, with no false page.
- **Holds as protobuf messages** took a tenth of an overloaded cluster's processor time. By hand, a crowded tick decodes in 0.23 ms and not 1.23 (d03d727 has the loser).

## A wiped node was not treated as a restarted one

At 6ab8152, one of 3,000 seeds of `TestSimulation` (2458) had an early watermark. The same build had no false page in 3,000 seeds of lost answers and 809 mixed runs.
A sender that knew one node failed for 70 s while that node was wiped again and again. One of its requests was stored in between, but the answer died with the node.

Our first guess was that the roll should count the series of the node's successors. That did not help, so we dropped it. Printing every loss and roll at each tick showed
that the guess was right, and that there was a second cause. The seed still fails with either one fixed alone.

- **A series that came through the node's next disk seemed to have found another address,** because a wiped node has a new ID. So the first roll was not reopened when that disk was lost,
  though the sender's backlog was still to come. A roll now counts the series of the lost intake's successors as its own.
- **A wipe reopened no rolls if the node was back before its loss was noticed,** since no later return would have closed them. But such a wipe can strike a retry. Worse, the next loss took
  every roll that the wipe had not reopened to be answered. Now it reopens them and closes them at once, as a quick restart does, which gives their senders a new horizon.

Both come from one mistake: senders know a node by its address, and to them a wipe is a restart. No timer or stored field was added. The price is that a node which is wiped, and lost again
within a horizon, keeps the first loss's hold even for tenants behind a load balancer, until their series turn up elsewhere and a horizon has passed.
The last three scenarios of `internal/watermark/testdata/scenarios/roll-call` had watermarks that were 141, 91 and 40 s early before the change.
With it (f89f29e), seeds 1 to 3,000 of `TestSimulation` all pass.

## Did it get simpler?

To explain, yes: 17 rows on the page for people on call became five rules. Gone are the pins and their merging, the chain of refusals and most of the signs of a load balancer.
The code did not shrink. The memory of slow senders, backlog holds, the freeze and reopened rolls were meant to go too, and stayed, because the tenant's watermark still needs them.
Package `watermark` grew from 1,581 lines to 2,333, and the ruler from 3,942 to 5,460, some of that for other reasons.
