# Simulating the way from agent to page

Date: 2027-01-01. Status: current.

**Problem.** A false page needs an outage, a sender's backoff and a second fault to line up within seconds. The heartbeat package had some forty stories told one fault at a time, the scheduler had a fake watermark, and `verify`
plays a minute of faults in a minute. Nothing tried thousands of overlapping faults on the two together, or could repeat one.

`test/sim/alerts` runs one to six nodes, each with the production beacon, recorder, watermark reader, scheduler and notifier, and production partitions: shard, watermark, fences, ledger, checkpoints. Two tenants have agents that
back off for as long as their settings allow, behind a balancer or with one address each. Their hosts really die and breach. One group records and alerts, and a second reads what it records. A seed plays one storm and a calm,
a few simulated minutes in a quarter of a core-second.

    go test ./test/sim/alerts -v -seeds 500 -replay 500    # each twice, and the rare paths that they reached
    go test ./test/sim/alerts -v -run Simul -seed 1234     # one seed's story

Storms mix crashes, relapses, blackouts, clean stops, pauses, starved sockets, clock steps, cuts, loss, stalled partitions, lagging and deposed replicas, old catalogs, refusals, a slow or absent Alertmanager, joins, drains, wipes,
nodes lost for good, widenings and rules sent again.

| Check | Fails when |
|---|---|
| watermark goes back, divergence, checkpoint | A partition's watermark falls, or two replicas, or one and its checkpoint, differ at an index |
| early watermark, early window | The highest watermark that any node could read, or a window that is queried, is past a point that an agent has yet to deliver |
| window order | A committed window is not its group's next |
| false page, false resolution, double page | Alertmanager hears something that does not follow, to the millisecond, from what the hosts measured |
| alerts stalled, missed page, stuck alert | A group is late 120 s after the last trouble (or the last retry, if it has been late since a node was removed), or Alertmanager has not heard all that was due 70 s after that |
| two layouts, duplicate, lost point | Two nodes widen a tenant differently, or a point is stored twice or not at all |

## Replaying goroutines

The log's core is pure, so its simulation needs one goroutine. These parts are loops, timers and calls. There were three ways to make them repeat.

- **Take the decisions out of the goroutines.** Most already are: the book, the docket, the state, the ledger. What is left is the order of things, which is where the bugs were likely to be, and a copy of it in the test would have tested the copy.
- **Tame the Go runtime**, with one processor and no preemption. Maps and `select` stay random, and the race detector shuffles the run queue on purpose.
- **Let them run, but never act.** Each call to the outside is posted, and blocks. Once `synctest.Wait` says that all are blocked, the one goroutine that holds the seed sorts the posts and answers them, each at a nanosecond of its own. Even
  timeouts come back that way. This needs only that what one event sets off inside a node comes to the same in any order.

The third was built. It took three changes to the product. The notifier spread its repeats by `math/rand`, and now does by a hash. Operations that become ready together raced for a place in one log entry, and now wait 100 µs for each other.
And the scheduler's tick of 200 ms fell on the same nanosecond as timers that an earlier tick had started, which made 1 seed in 200 differ; it is now a nanosecond shorter. Replays later caught a choice that hung on the order of a map.

**What is modelled.** The courier can't be replayed so, as requests that wake together race for a place in its messages. So the intake's own steps, the couriers and the query path are some 300 lines of model that call the real beacon, layout, parcel,
fence and shard; Prometheus's engine evaluates. The log is a model of what [its own simulation](simulation.md) checks. `TidemarkAlertsDelayed`, releases, deleted groups and senders with slow clocks are not played.

## Bugs found

| | Found in | What happened | Fix |
|---|---|---|---|
| **False page** | 2 of the first 800 seeds | A node came back, and was lost again before its one-address senders had retried. The first loss ran out a horizon after the return, and the second held the watermark only where the clock then stood. `verify` then showed it on real processes. | The second loss reopens the first one's roll. |
| **False page** | `verify`, after that fix | A sender with several requests at once had turned up with newer ones while an older was backing off. The simulation's agents sent one at a time; a third now send four. | A roll is reopened unless its series turned up *elsewhere*. |
| **False page** | 1 of some 2,000 | A node was cut off from the leaders of a tenant's partitions, but not from all. It stayed ready, so the balancer went on using it, and none of those partitions heard of its refusals. Once the freeze was over nothing held them. | Its beats go through another node. |
| **False page** | Seed 2338 of the long run | A wiped node was back under its new id before the old one was struck off, so no roll was called, and then it was lost again. The old loss had never been told of the return, and was not reopened. | It is. |
| **False page** | Seed 7600 | A node that had long been cut off got one link back for a second, turned ready, and was cut off again before the tenant's partition had begun to wait for it. That partition recorded no loss, while the balancer sent the node a request. | An intake that went unheard starts over: it is ready when all partitions wait for it, or after 5 s of being heard. |
| **False page** | Seeds 6773, 8800 and 9759, after that fix | Only an intake that had been ready started a new run when it lost touch. One that was waited for but not yet ready did not, so a total outage made of clean stops left no freeze. | Losing touch always starts a run. |
| **False page** | Seeds 8697 and 9914 | A node restarted and was stopped again while a partition had no majority, so the first beat of its new run that was recorded was its goodbye. The partition took that for a restart, which calls no roll because the intake is back, and then ignored the goodbye of an intake that was already away. | It counts as a silent loss: a freeze and a roll call. |
| **False page** | Seed 184 of [the long story](#a-widening-between-two-losses-of-one-node) | A node was away for nine minutes, back for half of one, and away for two more. The reopened roll ran out ten minutes after the first loss. | It has its ten minutes anew, and twenty in all. |
| **False page** | Seed 6985, once other changes had reshuffled it | The last node in service gave notice while another was beating but not yet ready. The balancer had nowhere to send for 6 s, and the clock went on. | Beats say whether their intake is ready. Service that resumes beside one that is leaving starts a freeze. |
| Ten minutes' delay | 1 of 1,000 | The first fix's own. A wiped node's old id was struck off after the new one had arrived, and reopened a roll that no return would close. | A loss that has a successor reopens nothing. |
| Ten minutes' delay | Seed 4455 of the long run | A lone node's wall clock was stepped ten minutes ahead while its own intake was starved. With no beat to go by, the leader dated the loss by that clock, and the freeze ran from then. | It goes on from the last time that it heard. |

For the cut link, failing `/-/ready` was the other choice. But then one leader that only its followers reach would take every other intake out of the balancer. A split in which both sides have a majority of some partitions
was long thought to have no cure. [It has one](watermarks.md#a-split-with-two-live-sides).

Four failures were the simulation's own, and it was changed. Its balancer dropped a paused node on the instant, which no health check can; it now waits 5 s, and the page on call asks for that. A host with one address was dead for 108 s and
came back while its node was away, which is the documented sender that sends less than once a minute; such hosts now die for 50 s at most. And a fixed 150 s for resolutions forgot that a late page is left firing for as long as it fired; each page now gets just that, and 70 s.
The first long run met a split with two live sides, at seed 966, and such splits were then mended after 12 s; since their cure they are not. These changes [have been reviewed](changed-fault-tests.md#a-third-review).

A fifth came at seed 7372, where a node was drained in the middle of an outage. Its senders got through elsewhere 79 s after their last refusal, and its roll call, which no return could end, then held for their horizon of 90 s. That is as designed, and
[the guarantees](../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed) do not promise the 120 s to a group that has not been on time since a node was removed. The simulation did demand them. Such a group now has its 120 s
from its tenant's last retry that got through, if that is later; all others have what they had. A second reader agrees: the guarantees, and `verify`, already exempted such a group altogether, and here it keeps a limit. That reader also checked that the model of an intake follows the product in [handing series over](widening.md).

## Can it fail?

The code was broken on purpose, one way at a time, and run until ten seeds had failed or 300 had been played.

| Break | Seeds that failed | Checks that caught it |
|---|---|---|
| Ignore the holds of refusals | 10 of 93 | early watermark |
| Ignore those of requests in flight | 1 of 300 | early watermark |
| Ignore those of backlogs | 10 of 121 | early watermark; none until agents could replay slowly |
| Skip the freeze | 10 of 36 | early watermark, watermark goes back |
| Call no roll | 10 of 222 | early watermark |
| Reopen a roll that has run out | 3 of 300 | watermark goes back |
| Vouch for a partition without sending its holds | 2 of 300 | early watermark |
| Vouch for requests that lie unread | 10 of 134 | early watermark |
| Leave losses out of a checkpoint | 10 of 30 | checkpoint |
| Take the highest of a tenant's watermarks | 2 of 300 | early window |
| A new leader evaluates the last window again, and the ledger takes it | 10 of 12 | window order |
| The ledger takes any window | 3 of 300 | window order; none until a leader could give up on a proposal |
| Skip windows when far behind | 10 of 17 | window order |
| Evaluate an incomplete answer | 3 of 300 | false page, false resolution |
| Do not wait for a feeder | 10 of 23 | false page, missed page |
| Let writes past a fence | 1 of 300 | duplicate |
| Set a fence before stored points | 5 of 300 | duplicate |
| Count a failed post as delivered | 10 of 133 | missed page, stuck alert |
| Reopen no roll | **none** | It was found in 1 seed of 400. The watermark's scenarios and `verify` catch it. |
| Post without first confirming leadership | **none** | |

Several show in one seed of hundreds, so the 500 of CI may miss their like. Run 10,000 after a change to any of these parts.

## The long run

It was begun again after each fix above. On the code of `4cc4af9`, **all of seeds 1 to 10,000 pass**, in under ten minutes on five cores, and so do 200 of the long story and 500 of lost answers. Seeds 7372 and [9536](changed-fault-tests.md#the-simulation-of-alerts-once-more) pass because the simulation was changed, and not the system.
The seeds evaluated 755,911 windows and sent 33,674 pages, and reached every path that is counted. Some of them:

| Path | Times | Seeds |
|---|---|---|
| A replica restored from a checkpoint | 111,568 | 7,071 |
| A proposal committed after its leader had gone | 24,324 | 4,361 |
| A deposed leader in use | 50,368 | 3,490 |
| A tenant widened | 5,397 | 2,064 |
| A window computed again | 5,694 | 1,381 |
| A node joined | 2,531 | 1,187 |
| A node drained | 1,443 | 1,035 |
| A query that met a fence | 147 | 128 |

## A widening between two losses of one node

Seed 8697 looked like a fault of widening: the new partitions had no series on their rolls and went on, while the old one seemed to hold. That was a wrong guess. A failure's report is read from a replica that may be one entry behind, and the old
partition had just let go too. That the new ones go on does no harm by itself, since a tenant's watermark is the least of all the partitions that it has ever used.

But asking the question found a hole that none of the 10,000 seeds meets. A tenant is widened while the only address of a sender is away. The node returns, and the sender gets one request through with a point from after the widening, which used to
[sign its series off](batching.md) in the old partition. Then the node is lost again, before the rest of the backlog is through. The old partition takes the series to have turned up elsewhere, and reopens no roll. The new one calls a roll, but its watermark went on long ago.
So once the old one's holds run out, the watermark passes points that the sender still has.

With the storm replaced by just that story (three nodes, away for 110 s, back for 2 to 22 s, away for 120 s), 6 of 100 seeds had an early watermark; without the widening, none of 100.

Reopening the roll regardless would hold senders behind a balancer for ten minutes. So the sign-off was first put off by 15 minutes (aee6398), which only made the story longer: with the node away for nine minutes and a sender that
replays at twice real time, 12 of 48 seeds had an early watermark. That story is now `TestAWideningBetweenTwoLosses`, and [the sign-off waits for a fact](widening.md#when-the-old-partition-may-let-go), not for a time.

## Lost answers

A node may store a request and answer just as its sender gives up. `TestLostAnswers` follows an outage with up to two minutes in which every second answer takes 2 to 5 s and is lost. Without the longer hold after a slow answer,
10 of 54 seeds had an early watermark. With it, 5 of 1,000 still did: it lasted as long as the points were old, and a sender that doubles its backoff stays away a little longer than that. It now lasts twice as long, and 1,500 seeds pass.
