# K33: a restart during the trial of a step made queries short again

Area: Clocks

## How it showed

On a fake clock, all clocks were stepped forwards, and an intake took a point of the new time. It was restarted. A second later no node doubted the present any more, so a query without `time` would have lacked the point and been called complete.

## The cause

The fix of [K29](k29-short-answer-after-a-step.md) keeps its note of such points in memory, and that of [K28](k28-restart-after-a-step-of-all-clocks.md) takes the restarted node back to the old time.

## The fix

An intake whose clock is ahead of its time assumes that an earlier run took points up to what that clock showed at the start. As before, one other node whose clock is not ahead ends the doubt, so a single wrong clock marks nothing. A note on the disk would be lost with the disk, and would cost a write for each request.

## The test

`TestThePresentStaysInDoubtWhenTheIntakeThatTookThePointsIsRestarted` is the first case. It fails without the fix. We did not run it on real processes.

## What it cost

After such a restart, queries that name no time are marked for as long as the step was, or until it is believed, even if no sender has made it.

## What failed first

Nothing.

## How it was attacked

A second reader restarted that intake twice, and then every node, in clusters of one, two and three nodes on a fake clock. The doubt lasted while the nodes' time was behind the point, and ended afterwards. A restart without a step raised none.
