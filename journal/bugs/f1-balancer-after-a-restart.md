# F1: after a restart of the cluster, an outage of the load balancer went unnoticed

Area: Late data

## How it showed

Also known as W6. After a power cut, three nodes were back three minutes before HAProxy. After 90 s the watermarks ran on: 268 false pages and 121 missed. Without `--external-url`, an outage in the first 20 s went unnoticed too.

## The cause

Failed probes counted only once one had succeeded in the same process, since the address might be wrong. And a tenant was missed only after 20 s of history.

## The fix

Probes that have never succeeded count while no write has come either. The address may still be wrong, so the partitions hold only those tenants on its account whose series were running when the nodes went down.
Holding everybody would stop the rules of a new cluster whose `--external-url` serves only for links. Keeping "has answered" on disk would have been a new format, and no help to a replaced node.

If the sample of 32 tenants is full, 10 s of history are enough.

## The tests

`TestABalancerThatIsBackLaterThanTheNodesPagesNobody` in the simulation, `TestAnOutageIsNoticedJustAfterAStart`, and `TestABalancerThatReturnsAfterTheNodesIsWaitedFor` on a real process. They fail on 18c2b0d, and pass now.

## What it cost

With a wrong `--external-url`, a restart of the whole cluster holds its tenants until a horizon after the first write. The probes count so only from cluster version 3 on.

## What failed first

Nothing.

## How it was attacked

We tried an outage of two hours before it, after which every series is older than the look back, and a cluster that has never had a write. One case was left, and has been fixed as [F16](f16-direct-writer-after-a-start.md): a tenant that wrote straight to a node ended this sign, since it then looked just like a wrong address.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
