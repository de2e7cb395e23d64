# T121: when a node loses power, the hosts of the Collectors that used it over gRPC page

Area: Late data

## How it showed

An outside test of real senders had nine Collectors export over gRPC through HAProxy, all as they come. One node of three went dark. Its three Collectors stayed on their dead connections, and after 99 s their hosts paged as silent, with no notice.

## The cause

A sender behind a load balancer was awaited for one horizon, since its retry is balanced anew. A gRPC client only cancels the call, and retries on the same connection. HAProxy leaves a failed server's connections open.

## The rule, and the fix

A connection that may still be open to a lost node explains its sender's silence. Every two minutes, an intake tells a tenant's partitions that it has had calls over gRPC. If that intake then falls silent, they await the series that stopped with it, as they do for senders without a load balancer: until those turn up, or the node is back, known to have ended, or declared dead. `TidemarkSourceSilent` names the node. A paused node, and one that is cut off and refuses its calls, are the same case.

A call with `X-Forwarded-For` has come through a proxy that picks a node for each, and begins no such wait.

We weighed counting such senders as knowing only one node, which needs no new format. They would then be awaited even after a kill, which resets their connections, and not while the load balancer is down.

## The cost

| A dead host's page in the simulation, five seeds each | Before | After |
|---|---|---|
| The node is dark, paused or cut off, and a Collector keeps to it | An early watermark in 15 runs of 15 | In none |
| Another tenant's host dies with that node | | 81 to 98 s |
| The same tenant's host dies later | | 106 to 107 s |
| The Collector's host dies as its node is killed, or as another goes dark | 84 to 87 s | 84 to 87 s |

A host of that tenant which dies just as the node goes dark gets the notice in place of its page, even if it writes over HTTP: a series does not remember its protocol.
There are two new kinds of hold and a new field in the snapshot, so the fix waits for cluster version 10.

## What is left

If only the way from the load balancer to one node goes dark, no intake is lost, and its Collectors get one horizon ([T720](t720-a-channel-whose-way-to-a-healthy-node-is-dark.md)). So do those that still hang on a node which is declared dead or removed. HAProxy's `on-marked-down shutdown-sessions` prevents both.

## The tests

`TestCollectorsThatKeepTheirConnectionsToALostNodeAreAwaited`, and for the other side `TestAChannelThatCannotBeStuckDelaysNoPage` and `TestALostIntakeBeginsADoubtOnlyIfAChannelMayEndThere`.
