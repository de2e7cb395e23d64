# F16: one direct writer hid an outage of the load balancer after a restart of the cluster

Area: Late data

## How it showed

The nodes were back before their load balancer, and one sender wrote straight to a node. The wait ended a horizon after that first write, and the senders behind the load balancer paged. This is what the fix of [F1](f1-balancer-after-a-restart.md) left.

## The cause

Probes that have never succeeded in this process, beside writes that do arrive, look just like a wrong `--external-url`.

## The fix

An observer keeps on its disk that this very address has answered. If it has, only a probe that succeeds ends the sign. As in F1, the partitions hold only the tenants whose series stopped with the nodes and are still silent, so the direct writer's tenant goes on.
One of the three observers is enough. The record is dropped once the address has not answered for ten minutes without anyone being missed.

## The tests

`TestOneDirectWriterDoesNotHideAnOutageAfterAStart` is the first case, and its observer has now [had a life before the restart](../changed-fault-tests.md#a-stuck-senders-address-and-an-observers-past).
`TestADirectWriterDoesNotHideAnOutageOfTheBalancer` plays it in the simulation for 14 minutes, and `TestABalancerThatReturnsAfterTheNodesIsWaitedFor` on a real process. Both fail without the fix.
`TestAnAddressThatHasGoneOutOfUseIsForgotten` guards the other side.

## What it cost

A [new file](../../docs/formats/data-folder.md), from cluster version 4. If an address stops answering for good within ten minutes of a restart, or during it, tenants with a series that ended just before wait until the flag is corrected or they are released.
If all three observers have lost their disks, or the address is changed during the outage, nothing tells it from a wrong one, and the first write ends the sign as before.

## What failed first

Nothing. Believing failed probes without the record was not built: a wrong address would then hold most tenants for good after every restart of an observer.

## How it was attacked

A second reader ran its tests and read the code, for an address that has gone stale across a restart. The record is then never dropped, since the suspicion never ends. That holds only the tenants named under the cost, and a later outage is still noticed. No new case was played.
