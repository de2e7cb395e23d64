# Why should one sender's trouble delay every alert?

Date: 2027-01-01. Status: current, but losses and rolls have been replaced by [waiting by sources](waiting-by-sources.md), and most early passes by [reading ahead](reading-ahead.md).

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
Without the byte, the simulation paged falsely. Twelve bits for [the series' sender](#whose-silence-is-it) came later. They fit in the padding too, so the record still has 48 bytes.

**In cores** it costs nothing in good health, since no early pass runs. On one node with a tenth of the stand-in, on a shared machine, the process took 0.35 to 0.38 cores.
With a stuck sender in every one of its 100 tenants it took 0.34 to 0.43 over six minutes, with no false or missed page of 80. The group's own windows are evaluated later, so each held window is paid for twice.
Under the whole stand-in, with every tenant held by a crash each minute, the cluster took 5.1 cores where it had taken 4.3. That includes the restarts.

## What the early pass remembers

At first it remembered nothing, and replayed every window since the tenant's watermark with one range query. A new leader then needs no state, which is still so.
But a sender can be stuck for hours, and each pass cost more than the last. Now a pass leaves behind its state as of three minutes ago, and replays everything only now and then.

## Series that have never been seen

No shard can say that they are missing, so they decide how long `absent` and wide aggregates wait. The model paged falsely 1,250 times without a wait for them. What we do depends on what is known:

- When Tidemark itself refuses, or loses an intake, any sender may be affected, and they are awaited throughout.
- When one sender fails, they are awaited for one retry horizon. After that only the series that a refused request named are. This gives up a little safety, which [the guarantees](../docs/guarantees.md) list.
- When the failed request is seen to be stored, through any intake, its trouble ends at once. With one upload abandoned every 7.5 s, that took the median of doubtful pages from 100.5 s to 17.7 in the simulation.
  A request is known again by its first point, so the part of an upload that did arrive is decoded. If that has no whole point, the trouble runs its horizon.
  On real processes, whose senders cut small bodies in half, the median was still 100 s. So an upload is now also known by the hash of its first half, if that names a host.
  A stored request that begins alike may be another of the same sender's, so it does not end the trouble. But it says whose the trouble is, and that is enough to let everyone else go.

## Whose silence is it?

A stuck sender's points stop at some moment, and at first nothing said which series were that sender's. A host that died at about that moment looked just like it, so its alerts, and its service's,
waited for as long as the sender kept trying: up to 1,260 s on real processes. In the simulation, where a host dies every few seconds, even alerts whose own series had arrived took 648 s at p99.

Now a series remembers a hash of its sender's address, and whether its target has always come alone. A trouble remembers the same of its request. [The rules](fine-print/rules.md#whose-trouble-it-is) have the table.

| What could tell senders apart | Verdict |
|---|---|
| The connection's address | It is a load balancer's, and there may be several. Not used. |
| `X-Forwarded-For` | Used. A series that has come from two addresses fits any, and so does a request that is retried from another. |
| The request's one target | Used only against series that also come alone and are not scraped. A Prometheus with few targets sends each alone, though it carries them all. |

The last row gives up some safety. A relay that never batches looks like many senders, and if it is stuck for over a horizon its other hosts page. `X-Forwarded-For` closes that gap.
We took that risk because otherwise a host that dies at the wrong moment goes unpaged for 20 minutes wherever the header is missing. The worst doubtful page beside an abandoning sender fell from 1,213 s to 106.
[The measurements](measuring-page-delay.md) have the rest, and the cases that still miss.

## Pages that were late only once the hold had ended

With senders told apart, pages were on time for all 20 minutes of a hold, and then took up to 155 s. Early passes had stopped with the hold, and each group had 80 old windows to evaluate before any new one.
Now a group that is over three minutes behind its early passes still runs one for each new window. Shorter holds are left alone, since there it would only add to the rush.
The same seed then gave 17 s at worst for arrived series, where it had given 149. That flatters the change, since the groups also caught up much sooner in the second run. `internal/ruler/testdata/catching-up` shows it alone.

Our first version asked for a fresh outlook whenever the tenant's earliest job was far behind. A tenant with one group has no such job while that group runs, so nothing was asked. It also made 4 of 40 seeds of the simulation unrepeatable.

## The last seconds

Two runs of the simulation missed a limit by a second or two, and the system was changed for each.

- A group had not caught up 120 s after a refusal, of which 7.5 had gone to rounding its hold. Finer steps for all made the heartbeats of 3,000 refused tenants larger than their test allows, and so did finer steps at first. Now they are finer while an intake refuses 100 tenants or fewer.
- A doubtful page took 110.4 s. We suspected the rounding of a sender's failure, and then a series that waited from before its trouble began. Both were mended, and neither was the cause. An early pass that was meant to run every 3 s ran every 4, since the clock ticks once a second.

## What went wrong

Each of these was a false page or a false resolution in a test, unless it says otherwise.

- **An irregular series seemed whole.** Taking the shortest interval as the rule passed over a missing point in 24 of 10,000 trials. Now most intervals must agree, or every stretch counts as a gap.
- **A young irregular series still did.** Four runs of `verify`, with two seeds, had an early watermark for a host whose first six intervals happened to be alike. No page was false. Intervals had to agree within a half, and now must within a sixtieth for each one seen, up to a third.
  In 30,000 trials with the jitter of those hosts, the next point came sooner than expected for 904, 254 and 16 in 10,000 series of 4, 7 and 20 points. Now it does for 181, 12 and 2. A fixed quarter gave 653, 87 and 0.
  The price is that a series with a jitter of a fifth usually waits like an irregular one until it has a dozen points.
- **A loss that followed a stall let an earlier loss expire.** In one of 2,500 seeds (22480), a partition stood still for 20 s, and the node that had refused its writes meanwhile crashed before it could report them. Such a loss now counts as an outage.
- **A shortcut hid a newcomer.** To save work, a full replay skipped rules whose doubts had not changed. A series that had been refused for the limit was in nobody's doubts. The shortcut is gone.
- **We dropped the trouble of an old backlog,** thinking that the late byte covered it. A sender whose answer was lost backed off for longer than the byte lasted.
- **A host that was down, came back and got stuck** had stopped before its trouble began, and was given up. Now series that stopped up to a horizon earlier are awaited too, and more aggregates wait.
- **A quick restart struck an old retry** of a sender that knew one node, after its newer requests had made it look present. That was an early watermark, in one of 542 mixed runs.
- **Regular expressions were not compiled** on the way to judging series. The simulation does not use that path, and no test of it had one. On real processes such queries took 10 s while their tenant was held. No page was false.
- **Merged troubles lost their hosts.** After 64 refused requests, one pattern matched every host, and alerts that aggregate by host were late. Keeping hosts apart took the p99 of arrived series from 218 s to 18.
- **Young series looked tied to one node.** After eight random sends, 16% have not changed intakes often enough to count as behind a load balancer, and a few dead ones held 7 of 12 tenants for 11.5 minutes.
  Where most of a tenant's series do change, one recent change now suffices. Series that end when they are younger still can hold a small tenant for 10 minutes. 11 of 300 mixed runs failed for such a roll call, with no false page.
  Now a new series starts out as if it had changed intakes once, and a node that has been removed is nobody's second address.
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

Reopening has since gone (9d3c81a). A series remembers its intake by address, and a node's next loss simply keeps its last from expiring. In the same scenarios no watermark is higher than it was.

## Did it get simpler?

To explain, yes: 17 rows on the page for people on call became five rules. Gone are the pins and their merging, the chain of refusals and most of the signs of a load balancer.
Reopened rolls went later. The code did not shrink. The memory of slow senders, backlog holds and the freeze were meant to go too, and stayed, because the tenant's watermark still needs them.
Package `watermark` grew from 1,581 lines to about 2,570, and the ruler from 3,942 to over 5,400, some of that for other reasons.
