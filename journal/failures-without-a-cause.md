# Failed runs that had no cause

Date: 2027-01-02. Kind: record. Status: current.

The journal records some failures that nobody traced. We went through those in which a test failed or a promise was at stake, to see which have been explained since and which could still be. Slow figures of benchmarks are left out.

## Traced

| Failure | Cause |
|---|---|
| `Promises/lagging-partition`, once in 19 runs | [C8](bugs/c8-a-stall-that-missed-the-rules.md), in the test. It was reproduced at will. |
| False pages of `verify --items` when the machine's clock stepped | A step gives such pages at will, by [C9](bugs/c9-a-silence-after-a-step-of-all-clocks.md). The first record is gone, so we could not compare the two. |
| Pages that were 190 s late in `verify --scenario upgrade --speed 1` | [C57](bugs/c57-late-pages-in-a-long-upgrade.md), in the test. Tracing it showed [F43](bugs/f43-a-second-restart-ended-a-run.md). |

## Narrowed, but not proven

**One turn of [`grow-pause`](promise-check-after-the-fixes.md) saw no leaders within 10 s.** A listing waits one second for the nodes' reports, and the story asks again after a quarter of one. So a wait of 10 s ends after about 11, and that one took 14. Some process, the node or the checker, must have stood still for seconds.
A node that misses that second is left out of the listing, and so are its leaderships. Starvation at a load of 80 therefore fits both the wait and the nodes' logs. That is from reading. The same seed held again, in all six turns, on four crowded cores.

**`TestAPartitionListedWithThreeReplicasSurvivesTheLossOfOne` failed once.** [L49](bugs/l49-a-replacement-is-listed-too-early.md) is a real bug that gives such a failure, and is fixed. The test counts leaders in a single listing, so a node that missed its second there would fail it too. The message was not kept, and would not have told the two apart.
Ten more rounds passed on four crowded cores.

**A few marked answers with every node alive,** [at Harborlight](harborlight.md), **and under [catching-up rules](harborlight-at-half.md).** Both runs are older than the fix of [C5](bugs/c5-slow-replicas-taken-for-a-cut.md), by which replicas that were slow for 700 ms were taken for cut off. That has the same symptom. We did not repeat those runs. The answers said that they were incomplete.

## Still without a cause

These came from runs whose records we do not have, or from trials with changes that were never committed. We did not repeat them.

| Failure | What is known |
|---|---|
| Two seeds of the shard's simulation did not finish, in [D22](bugs/d22-follower-that-never-saw-a-lost-block.md) | Both had a rare path forced, on code that has since been changed. |
| Replicas [could not fetch blocks](checking-the-promises.md#also-seen) that the log had named | The audit found every point. [Since traced](bugs/a67-some-failures-of-fault-tests-have-no.md#the-blocks-that-could-not-be-fetched). |
| One write [was refused with a majority](checking-the-promises.md), and another took 9.8 s | In that run, nodes failed health checks after a power cut of all. |
| One false page [on crowded cores](crowded-cores.md) | Its record had no answers. The other 22 were for scrapes that had reached no socket. |
| Early watermarks in two starved runs of [`abandoned-uploads`](measuring-page-delay.md) | The two that were traced are outside the promise. |
| 13 missed pages in [a long overload](long-overloads.md) | They came from the code before the changes on that page. |
| Intakes [stood still](scale.md) as a fleet began, and writes did [once with no fault](harborlight-at-half.md) | No cause was found. |
| One benchmark of three [with a paused node](cost-of-the-fixes.md#with-a-node-paused) had slow dashboards and late pages | Nothing was wrong or missed. Its pause seems to have lasted longer. |

## A page with the start of a later spell

The checker's story `recover --seconds 120`, with seed 1, failed once after [W57's last fix](bugs/w57-a-revived-catalog-forgets-a-gap.md), with one missed page (G11, P2, P5). Everything else held, and we did not run it again.
An alert of the tenant with its own pager fired for 8 s, and 4 s later again for 4 s. `ALERTS` had both spells. Both were judged late, after the recovery and around a split of all three nodes. As that ended, the receiver was told once that the alert fired, with the start of the second spell, and then that it had resolved.

A second reader traced it in the log of the pager's partition, which one node still had on its disk.

| Time | What happened |
|---|---|
| 14:58:33.331 | The pager took the first spell. Its `group_wait` was 1 s. |
| 14:58:33.736 | The split began, before that wait was over. |
| 14:58:58.125 | The pager took the first spell's resolution, since that had been shown for its 8 s. |
| 14:58:58.198 | It took the second spell, which replaced the first. |
| 14:58:58.802 | The receiver was told that the alert fired, with the second spell's start. |

So no notification was lost. The one that was owed went out as the split ended, sooner than the second spell's own wait would have allowed. But it gave the later start, and the receiver never learned of the first 8 s. `ALERTS` has them.
Alertmanager does the same with two spells that reach it before one flush. `TestTwoSpellsBeforeAFlushPageOnceWithTheLaterStartAsInAlertmanager` shows that with its own dispatcher, and plays this order of events on the pager's planner, where it fails without the fix of [N4](bugs/n4-a-flapping-alert-never-pages.md).
The code of the pager and of its state is the same as in 5b0c127d, and the ruler sent the spells in turn, as it did then. We do not count it as a bug.

The judge takes spells for one incident only if the receiver is told with the earlier start, so it asks more here than Alertmanager gives. It has since [been replaced](changed-fault-tests.md#a-page-with-a-later-start) by one that allows this order of events, and finds nothing else in that record.

## On a small machine

`make test` passed from a fresh clone of 1ddfcd69, on four cores, as a user without privileges whose caches were empty. It took 27 minutes with its downloads, beside other tests on the same cores. Its slowest package, `test/cluster`, took 10 of the 30 minutes that each is allowed.
The 37 tests that were added to `test/cluster` between 16d2cac and a2a27662 then passed twice each, twelve at a time on those cores.
