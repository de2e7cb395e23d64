# P14: a sender that kept to a node which was cut off paged after one horizon

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

A sender that keeps to a node that has ended looks like a dead host, and pages.

## Two histories

1. A sender has used several nodes. One ends, and the sender keeps trying only that one. It must not page.
2. The sender's host dies as that node's process ends. It must page, though the node may stay away for days.

Nothing listens where the tries go, so no node learns of them. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestASenderThatKeepsToANodeWhichHasEndedIsAwaited` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed, for a node whose process has ended and a sender that stays with it for longer than a dead host's page may wait. It shows that a bound is needed, but not that it must be one horizon where R16 allows three.

## As it was closed

**This bug is fixed** for a node that may still be running, and **settled** for one that has ended, as a limit in [the guarantees](../../docs/guarantees.md). At first version 9 [waited only by sources](../waiting-by-sources.md), and paged for one sender that kept to a cut-off node. It now [awaits senders that no load balancer steers](../finishing-the-wait-by-sources.md#a-sender-that-keeps-to-a-cut-off-node-p14). The rest of this page is about version 8 and before.

**It stayed open if the node has ended, or seems to have.**

## How it showed

A sender had been using three nodes in turn. One was cut off from the other two, and the sender kept trying only that one, which answered 503. Its "no data" alert paged 97 s later. This was found together with [F9](f9-split-by-rejection.md).

## The cause

Series that roam between nodes got one retry horizon, since their senders were taken to try another. Only the node that is cut off knows better, and it cannot reach any log.

## The fix

Any series that stopped with the loss, and has been silent since without a stale marker, is stranded, through whichever node it last came. "With the loss" is from 62 s before it to 8 s after.
The wait is the one from [F2](f2-waits-ended-on-a-timer.md). For series that roam it lasts only while the node may still be running, which [F18](f18-a-host-that-died-with-a-node-never-paged.md) tells from how its connections ended.

A leader that had restarted since the loss had no lifeline, and took the firewall's refusal for the node's end. Now it goes by a refusal only if it has found the node lost itself, in its own term.
An earlier leader that recorded the loss, and did not call the node gone, knew better. So the log already had the evidence, and no format has changed.

A leader that had started just before it recorded the loss still went by the refusal, though another node had a lifeline. From cluster version 7 it asks all other members first (`heartbeat/witness.go`).
If one says that the node may be running, the leader remembers that until one has seen the process end, since that witness may restart too.

If the only node with a lifeline did not answer within 2.5 s, the leader went by the refusal, and did not ask again. To wait for that node would lose pages whenever it is down too. So from version 8 the tick says that the end is only presumed, and the leader asks each silent witness again once that is heard from.
If one knows better, a tick takes the end back. So does a later leader that has a lifeline or a witness. That opens the rolls again of the tenants whose last horizon still runs, and no others, so no tenant's watermark goes back. An end that the leader saw for itself is never taken back.

We did not build what this page first suggested, which was to ask the node over its port for clients. The story's firewall rejects that port too.

## What is left

A sender that roams, and then keeps to a node whose process has ended, gets one horizon. So does one that was pointed at that node within its last four requests.
Take two histories in which a node is killed, and a series that roamed falls silent with it. In one its sender keeps trying that address, and in the other its host has died. The other nodes see the same in both.
To wait in both is what we first built, and it [lost pages](f18-a-host-that-died-with-a-node-never-paged.md) after the commonest of faults.

The same holds for a node that only seems to have ended, since it refuses connections and no lifeline says otherwise. That takes one of these:

- a proxy between the nodes that closes their connections, and refuses new ones;
- a firewall that rejects, if neither the leader that finds the node lost nor any node that answers it within the horizon has ever reached the node directly, as when all the others start while it is up.

A proxy does to each connection just what the machine of a killed process does. And a leader that has never reached the node sees only a refusal, whether it has ended or not. Both are the two histories above again.
We tried having such a leader never go by a refusal. Then a host that died as all nodes were killed, one of them for good, had not paged when `TestAHostThatDiesWithANodeThatNobodySawEndPages` ended, four minutes later.

A witness that stays silent for the whole horizon is the same again. Until it answers, the others cannot tell it from one that is down for good, beside a node that has ended and a host that has died. That host's page is due by then.

A sender that gets round the node at first, and keeps to it only later, is [F17](f17-sender-keeps-to-a-lost-node-later.md).

## The tests

`TestSendersThatKeepToANodeWhichIsCutOffAreAwaited`, in the simulation, was marked as failing, and passes now, as does `TestSendersThatKeepToANodeBehindAFirewallAreAwaited`.
`TestSendersThatKeepToANodeBehindAFirewallAreAwaitedByLeadersThatRestart` has an early watermark in both seeds without the rule for leaders that have restarted, and passes with it. That rule was not played behind a real firewall. For the other side, we killed three real nodes as a host died, and started two again. The host paged in all three runs.
`TestSendersThatKeepToANodeBehindAFirewallAreAwaitedByALeaderThatNeverReachedIt` has an early watermark in 9 of 12 seeds without the witnesses, and in none with them. `TestAHostThatDiesWithANodeThatItsLeaderNeverReachedPages` guards the other side. `TestAnyMemberCanSayThatARefusingIntakeMayBeRunning` in `heartbeat` has 13 nodes, each of which is the only witness in turn.
`TestAWitnessThatAnswersLateIsStillHeard` was marked as failing, and passes now. `TestSendersThatKeepToANodeBehindAFirewallAreAwaitedOnALateWitnessesWord` pauses the only witness for 40 s, and has an early watermark in 8 of 8 seeds if the end is not taken back. `TestAHostThatDiesWithANodeWhoseOnlyWitnessIsLatePages`, `TestAnEndThatWasOnlyPresumedIsTakenBackWithinTheHorizon` and `TestEndsThatAreTakenBackNeverMoveTheWatermarkBack` guard the other side. A late witness was not played behind a real firewall.
`TestSendersThatKeepToANodeWhichSeemsToHaveEndedAreAwaited` is marked as failing. The scenarios in `patient` and `gone` show where the wait begins and ends.

We ran the story `late-split` on real processes again, with seed 1. The program of 16d2cac paged after 97 s. The first fix paged nobody, and nor did the narrower one.

## What it cost

Availability of pages, at cluster version 4. A host that dies as a node loses power, is paused or is cut off pages only when that node is back or removed, or on a release, also behind a load balancer. Its tenant's wide aggregates and absences wait as long, and `TidemarkAlertsDelayed` says so.
One pod that ends in that minute without a stale marker has the same effect, so a large tenant whose senders send no markers should expect it at every such loss.

In the simulation's `rack-lost`, a node and a third of the hosts have no power for 12 minutes. The alerts that have to wait for those hosts took 600 s at the median, and 820 s at most. No doubtful page took over 103 s before.
Alerts whose series had arrived still took 17 s, and the other doubtful ones 122 s at the 99th percentile. [Some checks were replaced](../changed-fault-tests.md#series-that-stop-with-a-lost-node).

If a lost node's process ends only after the nodes that saw it lost have restarted, nobody can call it gone. Hosts that died with the loss then wait until it is back or removed, as they would have without those restarts if it had lost power.

A leader that has just started now waits as the others do if a lifeline of theirs was not closed in good order, as when a machine has lost power and is back without its node. It asks one witness once a round meanwhile. If that one has restarted, and no other has a lifeline, it asks every other member once a round.

A late witness now causes the same wait as one that answers in time. One that has no intake, and does not answer, is called once a round for as long as the lost node refuses connections.

Each replica counts its series four times at a loss, also at a restart, and five times every 10 s while it waits. It was once. Snapshots have two new fields.

## What failed first

At first the last horizon after the node's return held as much as an ordinary loss. That delayed every host that had missed a scrape during the outage, by up to 100 s. It now does so only if some of the series know no other node.

The fix that first landed waited after every loss, also of a node that was killed or had said goodbye. That was F18.

## How it was attacked

A second reader found F18, and narrowed the fix. That reader also showed that a firewall which rejects can be told from a process that has died, which this page had denied.

Another reader undid the rule for leaders that have restarted, and saw its test fail. They looked for a page that is missed if the leader changes between finding a node lost and calling it gone. In the simulation, all nodes were killed and two started again, and then one of those two was restarted, at 13 moments from 6 s to 22 s after the kill. The dead host paged in all 26 runs.
A leader calls an absent node from its first round, and needs four to find it lost, so a refusal is in the same tick as the loss. By reading, the two come apart only if the machine begins to refuse later, which is the cost named above.
That rule needs no cluster version. It changes only what a leader puts into a tick, and every replica applies that as before. A leader of the older release still goes by the refusal. They did not run real processes.

A reader of the witnesses found that only eight were asked, and only intakes, so that the one node with a lifeline could be passed over. All members are asked now, and the test of 13 nodes fails for the last three without that.
They also looked for a witness that keeps a dead host from paging. One that hangs costs 2.5 s, which is still within the four rounds above. One whose own lifeline was not closed in good order does keep the wait going, even against one that saw an end, since that end may have been an earlier process's. It would have done so as the leader too. Those two were only read.
On three real nodes with twelve tenants, they killed one node, put a firewall that rejects around another, and started the first again 2 s later. A series of each tenant fell silent then. The old program paged for eight tenants after 100 s, and this one for none in 170 s. When the second node was killed in place of the firewall, all twelve paged after 100 s. That is one run each.

A reader of that change counted its calls, on a made-up network of 200 members of which 66 refused connections. At cluster version 6 a leader asked nobody. At 7 it made 13,068 calls once if no witness knew better, and a member that did not know the call changed nothing. But if one did know better, the leader made those 13,068 calls in every round.
It now asks only that witness for as long as it says the same, which cannot change the verdict. `TestTheOtherMembersAreLeftAloneWhileOneSaysThatAnIntakeMayBeRunning` counts the calls. That reader ran no real processes, and found no new way for a witness to keep a dead host from paging, by reading alone.
A further reader saw that test fail without the change, and otherwise only read it. The verdict is the same, since one witness that says an intake may be running already outweighed all others. If that witness hangs, one round of calls takes 2.5 s longer, and then all are asked as before.

A reader of the late witnesses played 300 random histories with four tenants of different horizons, in which ends were presumed and taken back, and no tenant's watermark went back. They read the changes of leader, and the argument for a witness that stays silent, and found no fault.
By reading, an end is taken back for the whole loss. So if one tenant's horizon still runs, another's series that roam are awaited again after theirs has ended, provided that series which know no other node have kept its roll open. They then wait as they would have with a witness in time, which breaks no promise.
The story of the late witness had kept only one tenant's rules, because with four its first seed did not replay, in 6 of about 13 runs. The leader that asks for all tenants' progress named the groups in a map's order, and the simulation sorts requests by their bytes. They are now named in order. With all four tenants, 36 runs of 36 replayed.

Second reading: agreed as settled, and not as fixed, which this page had said. The history that first showed it has one sender. It had no false page on 8159ec6b, and has one again, after 97 s. To the majority a node that is cut off is a dark one, and a host that dies with a dark node must page within 150 s. No design can do both. `TestOneLostNodeDelaysNoPageForLong` asserts the limit.

That reading was of the design before senders without a load balancer were awaited. Second reading of that change: agreed, with [F530](f530-a-restarted-leader-took-a-firewall-for-an-end.md) fixed. Behind HAProxy and in the demo, a killed or dark node still let every true alert page within 100 s.
