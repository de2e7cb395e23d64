# Q7: a rolling restart of a pair could look like a counter's reset

Area: Queries, the UI and the commands

**What is left of this bug is settled,** as a [limit](../../docs/guarantees.md#limits-of-a-pair). [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was settled

Until the second half's first point has come, the stored points are those of one server that has died. Such a server has no rate over two intervals, and a rate that was made up for it would hide a dead target. `TestAPairHasOneServersRateBeforeTheOtherHalfsFirstPoint` asserts that.

The old code filled the hole afterwards, from points outside the window, so a graph showed a rate that the rule had not had. Now the answer stays as it was. For the same reason, a window of under three intervals has no rate if each half has one point in it, and the two are under half an interval apart. Over three intervals there is always one, as `TestAPairIsNoWorseThanOneHealthyServer` checks.

Second reading: agreed for the time before the other half's first point, when the points are a dead server's. That argument does not cover a window in which each half has a point, for which 8159ec6b had a rate. That was [Q310](q310-a-short-range-misses-a-burst-at-a-takeover.md), and such a window has a rate again.

## How it showed

One half stopped just as the other returned, and their clocks were 1.5 s apart. A rate of 1 read 3,499, for good.

## The cause

The preferred half's own gap made its times uneven, so the series was taken for one whose target stamps its points. Two points 1 s apart were both shown, in the wrong order.

## The fix

The merge now sees values. It leaves out a stand-in that is within about half an interval of a preferred point, if the later of the two is lower. For a histogram it looks at the count. It also leaves out a very close one that would make `irate` read over twice what either half shows.

Among uneven times only falls count, only in a series that otherwise rises, and not if the halves have times in common, so that a gauge loses no measurement. It is one of six bugs in the merge of a pair, which [the page of Q6](q6-pair-has-no-rate.md) describes as a whole.

## The tests

`TestAPairsCounterDoesNotResetInARollingRestart` in `internal/query` is the first case. It failed without the fix.

## What it cost

Where a point is left out, a gap of up to one and a half intervals stays, and below cluster version 7 `rate` over two intervals has a hole there.

## The hole that this left

That hole was a wrong answer, which one healthy server would not give. `TestAPairHasARateInARollingRestartThoughItsClocksDiffer` in `internal/query` has it in the first case's history.

No choice among the points that were sent can close it. There the interval is 15 s. One half's last points are at 344 and 359 s, and the other's first at 360 and 375, and the value at 360 is lower than that at 359. With both of those the counter is reset. Without the one at 359 the gap is from 344 to 360, and without the one at 360 it is from 359 to 375. Either is 16 s, so some window of 30 s has a single point. Changing a time or a value would close it, by returning a point that nobody sent. Nor would it help to have `rate` overlook a fall between two halves. The window that ends at 374 s has only the points at 359 and 360, and no rate can be had from those.

From cluster version 7 [the fix of Q40](q40-a-pair-stretches-a-burst.md#the-fix) closes it, in ranges of up to 31 minutes. The point that is left out is a junction, and lies in the window. So the rate is taken from its half's own points, or else with the last point before the window. That test was marked as failing, and now passes. In 60 random rolling restarts with clocks up to half an interval apart, 165 of 73,260 steps had no rate over two intervals, and now none. Longer ranges, which have a hole only at intervals of over ten minutes, are part of what is open of Q40.

That was not all. Of 3,000 more such histories, 39 still had a hole or a dip. In those that we looked at, one half went just as the other came, and the wrong clock put over an interval between them, so no point was left out. The points on either side of such a change are now junctions too, and the first says how long it is until the other half goes on. None of the 3,000 has either now. `TestAPairHasARateWhereNeitherHalfHasTwoPoints` has such a change.

## What is left

In that last case, a rule can be evaluated before the other half's first point has come. The series then looks like one that has ended, and has no rate over two intervals until that point. `TestAPairHasARateBeforeTheOtherHalfsFirstPointHasCome` is marked as failing. The preferred half's last point is at 300 s by a clock that is 6 s slow, the other's first is at 320 s, and the rate at 317 s is missing until that has come.

No fix is possible. Until then the stored points are those of a single server that has stopped at 300 s, and they would be the same if its target had gone with it. That history demands no rate at 317 s, as Prometheus gives none, and this one demands a rate. To wait for the point would make the rule late, and not wrong, but nothing says that a half which has yet to send is about to. A second reader checked this by hand. It holds for a rule that is evaluated before that point has come, and for a half that has been silent until then.

## What failed first

A rate can be had from points outside the window, since the fix of [P32](p32-a-pairs-rate-dips.md) tells `rate` where the halves change. We built that for the nodes' kernels, in `ce820a14`: a window with one point beside such a gap took the slope across the gap. The marked test passed. In four histories with clocks 1.5 to 7 s apart it filled all 44 missing steps, with rates as low as their neighbours', from 0.91 down to 0.56.

We took it back. Where the gap follows the window's point, the rate needs a point after the range. A reader's margins, and the time after which a cached step has settled, only make sure of the points inside the range, so an answer could depend on the range that was asked for. We know that by reading, and have no history that shows it. The attempt also failed `TestTheNodesAndTheEngineAgreeOnTheRatesOfPairs`, since it lacked the engine's part. The present fix takes its point from before the window, and the merge finds it, within margins that it had already.

## How it was attacked

The random histories have clocks up to half an interval apart, and a half that goes as soon as the other has scraped again. They require no reset, and no `irate` over three times the true rate.

A second reader ran the first case again, and it passed. Their [histories with skewed clocks and a late half](q6-pair-has-no-rate.md#how-it-was-attacked) showed no reset at the newest end either.

Another reader checked the proof by hand, and found no fault. Neither half has another point between 344 and 375 s, so the three choices are all that there are. The hole in that history lasts for a second.

A second reader ran the attempt that takes the slope across a gap, and the two tests ended as this page says. They did not repeat the four histories, which were not kept. A second reader [attacked the junctions](q40-a-pair-stretches-a-burst.md#how-it-was-attacked), and found no hole in 3,000 rolling restarts of their own with wrong clocks.
