# F423: an outage that begins as the upgrade is finalized is not awaited

Area: Late data

**This bug is open.**

## Known issue

If the load balancer stops a few seconds before an upgrade is finalized, or before each source has written for 20 seconds after that, alerts can fire for data that is only late. Leave the load balancer and the network alone for a few minutes when you finalize.

## How it shows

In the simulation, the load balancer stopped for four minutes, within 5 s of finalizing. All four runs had an early watermark. None had if the cluster stayed at version 8.

## The cause

Version 8's signs end at once, and version 9 starts from nothing. It knows no source, and takes an address that has never answered its probes for a wrong one.

## What would mend it

Intakes could probe and follow sources before finalizing, and hand over what they know. So this is not settled.

## The tests

`TestALoadBalancerThatStopsAsTheUpgradeIsFinalizedPagesNobody` is marked as failing.
