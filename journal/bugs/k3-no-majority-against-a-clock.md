# K3: a wrong clock without a majority against it stopped alerts for hours, or paged falsely

Area: Clocks

## How it showed

With one node of three down, a second started two hours ahead and took five writes. The watermark then stayed stuck although all was right again. Two hours behind, it made 50 false pages in the simulation. Among four nodes with two intakes, one that half of the leaders ignored stayed ready.

## The cause

Only a majority could outvote a clock. Without one the lower clock dated the ticks, so losses lay in the past and held nothing, and the holds of the higher one ended by its own date.

## The fix

`heartbeat/agreement.go` breaks a tie by evidence. The clock that carries on the last agreement wins. Failing that, one that is behind the partitions' clocks loses. If neither decides, the time is *disputed*: the earlier one counts, and the leader shifts the holds of an intake that is ahead.

No tick is dated before its partition's clock unless [that is to be set back](k7-old-date-replays-rules.md). Half of the leaders suffice to take an intake out of service. What applying a tick does has not changed.

## The tests

`TestAWrongClockBesideOneOtherHoldsNobodyOnceItIsRight` is the case that first showed the bug, and fails with a binary of 18c2b0d. `TestALossBesideASlowClockStillHolds` and `TestAnIntakeThatHalfTheLeadersIgnoreIsNotReady` are the other two cases. `TestOneWrongClockPagesNobodyAndLeavesNoHold` tells random stories with separate roles, a second node down and power cuts, of which 3 in 24 failed without the fix. So did those two cases. All pass now.

## What it cost

Two bytes in each heartbeat, and a field in the ack, from cluster version 3. After a long stop, a leader writes no tick until another clock has had a say, which takes a second or two.

## What failed first

The first version failed 5 of 360 random stories, all with separate roles and an intake that was ahead. A node without an intake sends no heartbeats, so the wrong node heard only itself, took that for a majority, and moved the partitions that it led into the future. The other node knew better, and could not say so.

Now an ack reports a dispute as well as a defeat, and the intake's node counts that as a voice. All 360 then passed.

The wait for another clock had no end at first, so a node that was recovered by force, and had nobody to ask, never became ready. An existing test of recovery caught that.

## How it was attacked

By 1,200 of those random stories, and by 2,000 of `TestWrongClocks`, which takes a wrong clock all the way from agent to page and fails without the fix. `tidemark-lab verify` has two new faults, `wrong-date` and `wrong-date-and-kill`, under which every promise was kept.

A second reader ran the first cases again, and they passed. On a fake clock, one of the two remaining nodes was then suspended for up to 20 minutes, with and without its wall clock, so that each carried on their last agreement. They did not go on outvoting each other, and no clock of a partition went back (`TestTheNodeThatWasNotSuspendedKeepsTheTime`).
