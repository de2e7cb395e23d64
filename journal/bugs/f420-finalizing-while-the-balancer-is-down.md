# F420: finalizing while the load balancer was down ended the wait

Area: Late data

## How it showed

In the simulation, the load balancer was down, and one host of five wrote straight to a node. The upgrade was finalized. A retry horizon later, the watermark passed four minutes of the other hosts' points. Version 8 waits for them.

## The cause

Version 8 knows no sources, so its outage was taken over as a silence of the whole tenant. The direct writer's next request ended that.

## The fix

The series that stopped with the outage are also awaited by themselves, as those of a lost zone are, until a probe or a sender gets through the load balancer. A cluster without `--external-url` has no probes, and is left with assumption 7 of [the promise](../../docs/watermark.md#what-the-promise-assumes).

## The tests

A new story of `TestAWaitSurvivesFinalizing` had an early watermark in both seeds. A host dies in it too, so that the wait must also end.
