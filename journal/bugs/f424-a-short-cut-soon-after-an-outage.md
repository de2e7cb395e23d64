# F424: a short cut soon after an outage is taken for the senders' backoff

Area: Late data

**This bug is fixed.**

## How it showed

In seed 42148 of `TestCutSources`, the load balancer was down for 32 s. After 23 s more, the tenant's uplink was cut for 23 s. One host's try met that cut, and the watermark passed its points 17 s before the next. Version 8 awaits no cut of an uplink at all.

## The cause

After a failure, senders return one by one, with silences between. `troubledSince` put every silence of up to twice the lateness down to that, so that pages are not a second horizon late after each outage.

## The fix

That case is deleted. Only a silence of up to the lateness prolongs no earlier wait, which is assumption 5 of [the promise](../../docs/watermark.md). The cost: a source of a few hosts that write less often than that can wait for a second horizon after an outage.

## The tests

`TestAShortCutSoonAfterAnOutageIsAwaitedForAHorizon` passes, and so do seeds 42148 and 700081.
