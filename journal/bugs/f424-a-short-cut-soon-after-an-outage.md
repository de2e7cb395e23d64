# F424: a short cut soon after an outage is taken for the senders' backoff

Area: Late data

**This bug is open.**

## Known issue

A source that is cut off for under 30 seconds, within a retry horizon of a failure that Tidemark has recorded, gets no new horizon. A sender with a long backoff can then cause a false page.

## How it shows

In seed 42148 of `TestCutSources`, the load balancer was down for 32 s. After 23 s more, the tenant's uplink was cut for 23 s. One host's try met that cut, and the watermark passed its points 17 s before the next. Version 8 awaits no cut of an uplink at all.

## The cause

After a failure, senders return one by one, with silences between. `troubledSince` puts every silence of up to twice the lateness down to that, so that pages are not a second horizon late after each outage.

## What would mend it

A silence is no backoff if senders that had already caught up stop again. The age of a source's last points may tell that. It has not been tried.

## The tests

`TestAShortCutSoonAfterAnOutageIsAwaitedForAHorizon` is marked as failing.
