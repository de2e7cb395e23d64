# T514: the UI names wrong causes for a wait

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Pause one node, and open Alerts and Cluster as an administrator
- Expected: That node, and what to do
- Got: Alerts says to check "the named node" and names none. It also says "The load balancer was down", and later "Raise the limit that refuses the named sender", though neither was so. Cluster shows `load_balancer`, and "And 1 more cause" does not open

## The cause

The texts claimed more than the evidence. Probes through the load balancer also fail when a node behind it is paused. A failed write had the advice for a limit, whatever had failed it. A tenant's answer leaves out the nodes' names, and the advice did not know that.

## The fix

*A cause says what was seen.* Failed probes name the load balancer or a node behind it, only a limit gets the advice to raise it, and the advice says where a node is named. Cluster shows each cause in words, and the further ones open.

## The test

`TestAWaitForAPausedNodeIsNotBlamedOnTheLoadBalancerOrALimit`. Its cluster has no load balancer, so it does not reach that text.
