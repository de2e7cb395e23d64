# F5: `TidemarkAlertsDelayed` was resolved, or never sent, while no rule ran

Area: Late data

## How it showed

With two nodes of three down, a restart of the third resolved the alert. When a majority returned, the first tick resolved it for every tenant, and it paged again 10 s later.

## The cause

The watchdog told the time by the partitions' clocks. A restarted node read an old one from its disk and took it for the present, and the first tick after an outage set the estimate back to the outage's start.

## The fix

The watchdog goes by the partitions' clocks only while they are running. If they have stood still for 5 s, and for 10 s after that, it takes the node's own time if that is later.

## The tests

`TestADelayIsAnnouncedAfterARestart` and `TestADelayIsNotResolvedByTheFirstTick`. They fail on 18c2b0d, and pass now.

## What it cost

A node whose clock is over five minutes ahead raises the alert while its partitions stand still.

## What failed first

We first used the node's own time always. The scenario `clocks` failed: a node with a clock that was ahead raised the alert in a healthy cluster.

## How it was attacked

That scenario steps the clocks of leaders and followers in both directions.

A second reader found that `TestADelayIsAnnouncedAfterARestart` passed without the fix, since the alert was raised again before it looked. It now also demands that the alert is never resolved, and both tests fail without the fix.
That reader restarted every node five times over during a delay of an hour, with six pauses from none to 40 s. The alert was never resolved.
It is resolved if the partitions' clocks, an hour behind, move by a second at least every 5 s for over 10 s. To the watchdog that looks as if its own clock were ahead. The test moved those clocks by hand, and we did not see a cluster do so.
