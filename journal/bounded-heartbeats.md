# How does a heartbeat stay small when every tenant is in trouble?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** All of Harborlight, on 24 machines, slid into an overload that fed itself. Making heartbeats and applying ticks took a quarter of the processors.
Heartbeats sent 50 GB, of which 6.6 GB reached a log. On one node 1,374 writes waited for the lock under which they were made.
[Stages](heartbeats-in-stages.md) had not helped. They began only when the *sender* was overloaded, and a stage grew with the crowd beyond 18,000 holds.

A second loop spread it. An intake that had no answer from a leader for 2.5 s forgot which partitions that node led. Its next heartbeats lacked their holds, and after eight of them the leader took a healthy intake for lost. One slow node lost five intakes in all its 64 partitions.

## The rule

Whatever stands in for a hold must keep its tenant's watermark at least as far back, for at least as long. That is harder than it looks, because holds inherit:
a refusal begins where the tenant's earlier troubles did, whichever intake reported those.

| Option | Verdict |
|---|---|
| Beyond a cap, one floor at the oldest point of the holds that were left out | On paper: one sender with a slow clock, or 1,001 tenants at their own limits, would stop all 30,000 for good |
| A floor that rises as the holds are delivered in turn | On paper: an earlier trouble expires before the hold that should inherit from it has come. To mend that, nothing may expire under the floor, which is the same as stopping the clock |
| A floor with a bitmap of the tenants | Not built. It has the same flaw, and holds bystanders by chance |
| The intake dates its heartbeats back by the length of a queue | On paper: it lets go by its own time, though another intake may have yet to report the same sender's next request. So the fact must be in the log |
| Rough time for a slow intake | On paper: safe, but it delays pages by three horizons where the queue is 20 s long, and starts early passes for everyone |
| Stop the clock while most tenants are refused | On paper: it would stand for 90 s after the last refusal, and so would sealing. Shut rough time holds the same points |
| **Three facts, each for one cause** | Kept |

The stages' page had turned down rough time, because it holds for three horizons at most. That was a wrong guess: *shut* time does not count towards them.

## How it works

| Cause | The intake says | The partition |
|---|---|---|
| It refuses or throttles a thousand tenants and most of those that write, for a reason that is not their own limit | `AllRefused`, and keeps no other holds | Records shut rough time, as for any outage |
| It has a thousand tenants, and is slow or most of them have fallen behind | `AllBehind` every 10 s, and one more for the backlogs that lie within that | Keeps its clock at that time, until every intake has reported up to the hold's end |
| Anything else, beyond 1,000 holds in a heartbeat | 400 holds a second, and `Through`: the time up to which they are complete | Keeps its clock at that time |

A node with processor time to spare takes four times the last two numbers. A partition now has two times. The shard, the timeline and the judging of silences go by the time up to which the intakes have been *heard*. Watermarks and the ends of waits go by the *clock*.
Without that, a crowd would have looked like a leap of the date, and a site that was cut off meanwhile would have had no doubt.

The holds that wait for their partitions moved out of the tracker into an outbox, which needs no lock. A heartbeat now takes the lock only to collect what is new.

**The slow leader.** A node that does not answer gets the holds of all its partitions that no other node claims. While a large message to it is unanswered, it gets only a reminder of that one, which counts as a sign of life.
A leader whose round is late answers after 1.8 s without it. We first marked every incomplete partition as deferred. That added 64 bytes to each message while there was no leader, and was not needed.

## Results

`TestHeartbeatsAndTicksAreBoundedHoweverManyTenantsAreInTrouble` has one overloaded intake and 64 partitions. Each tenant has 8 of them, and writes every 10 s. These are counts, of the worst second in 30.

| 30,000 tenants | Bytes sent, 9bd76629 | Now | Holds applied, 9bd76629 | Now | Troubles kept, 9bd76629 | Now |
|---|---|---|---|---|---|---|
| Refused for overload | 225,841 | 310 | 6,891 | 64 | 121,773 | 0 |
| A slow intake | 328,913 | 403 | 7,678 | 64 | 104,959 | 0 |
| Over their own limits | 225,867 | 74,539 | 6,891 | 3,200 | 121,773 | 91,200 |
| Broken uploads | 328,773 | 106,555 | 6,891 | 3,200 | 121,773 | 91,200 |

With 300 tenants, both send the same bytes. Each of the three facts accounts for its own rows.

`TestASlowLeaderLosesNoHealthyIntake` fails in all eight cases on 9bd76629: in two an intake is lost, and in six the leader's partitions fall far behind.

The oracle is `TestHoldsForCrowdsAreAsStrictAsTheirTenantsOwn`, which compares each watermark with one whose every hold takes effect at once. It found one fault: the lag of the clock brought a rough span to life for a tenant with a horizon of 0, whose watermark went back.
Our first oracle was cluster version 10 itself. It failed 8 of 12 seeds. Those that we traced came from version 10's own rounding of holds, which later refusals inherit, or from comparing a time that may go back.

## What it costs

- While an intake refuses most tenants, and for a retry horizon after, nobody is paged. Their own holds would have stopped most of them.
- A slow intake with a thousand tenants also holds those that do not write to it, by up to 20 times its mean answer.
- Holds that take turns delay every tenant by up to twice their time: 150 s for 30,000 holds on an overloaded node. The stages' limit was 94 s, but their size had none.
- Before the upgrade to cluster version 11 is finalized, heartbeats have no bound and no stages.

## What still grows with the tenants

Reports of the sources that were heard, as in good health. The judging of queues, which reads every tenant that is behind, but only every 10 s while one hold stands for all.
And a tick's look at the troubles that tenants have for reasons of their own. An intake's last heartbeat carries all that it has.
