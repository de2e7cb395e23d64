# K30: after a restart of the whole cluster, a point from the future got 503

Area: Clocks

[K10](k10-slow-clock-alone.md)'s fix caused this. The 503 [has since become the rule](../running-time.md), but it now holds no alerts.

## How it showed

A healthy cluster with right clocks was restarted. Until a sender agreed with its clock, a point that was an hour ahead got 503, where 400 is promised. A lone sender would repeat it for ever, and a refused request holds its tenant's alerts.

## The cause

Every restart was taken as a reason to suspect that the clock had stood still while the machine was off.

## The fix

That suspicion now needs evidence: since the restart, over ten requests that could be stored were ahead of the clock, and no fewer than agreed with it. That is what a backlog looks like that runs past a clock which stood still.

## The tests

`TestARestartedClusterStillRejectsAPointFromTheFuture` has one real node and three. It fails without the fix. `TestARestartedNodeRejectsNoPointOfABacklogThatOutrunsItsClock` keeps the other side. They replace a test that demanded the 503, as [the record of changed tests](../changed-fault-tests.md#a-point-from-the-future-after-a-restart) says.

We also sent a point that was 11 minutes ahead as soon as the nodes were ready: after a first start, after three restarts of all nodes, and after three of one. Each got 400 at once, with one node and with three. A request that gets 400 sets no hold.

## What it cost

If a clock stood still for over 10 minutes, and no backlog has shown that yet, their points get 400 for 30 s. That is K10's known issue, which now covers this case again.

## What failed first

Nothing that we built. To ask whether the machine itself had been restarted would still have given 503 after every reboot.

## How it was attacked

A second reader sent a restarted cluster 15 requests that each had a good point and one from the future. Each got 400, and the test now demands that. By reading, a backlog that comes in ten requests or fewer, or with its newest points first, is no evidence in time, so it belongs to K10's known issue too.
