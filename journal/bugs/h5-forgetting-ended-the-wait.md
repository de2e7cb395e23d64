# H5: forgetting ended the wait

Area: Late data

## How it showed

With the timers of [F2](f2-waits-ended-on-a-timer.md) removed, a roll still closed after 22 minutes, and the load balancer's sign ended within an hour.

## The cause

A shard forgets a series after 20 idle minutes, which looks as if it had turned up. The observers forgot a silent tenant after ten.

## The fix

A shard asks the watermark which series are still expected, and spares those. The observers keep the tenants that stopped when a sign began, for as long as it lasts.

## The tests

`TestAwaitedSeriesAreNotForgotten` and `TestABalancerThatIsDownForOverAnHourPagesNobody` in the simulation. They fail on 18c2b0d, and pass now.

## What it cost

Expected series stay in memory, and count towards `max_series`.

## What failed first

Nothing.

## How it was attacked

After a long outage of the cluster, series could be forgotten in the seconds before the probes fail. So those from just before a total loss are spared for three minutes too.

A second reader ran its first tests again, and found that an observer still forgot the tenants of an outage that began under an older sign: see [H12](h12-old-sign-cut-an-outage-short.md).
