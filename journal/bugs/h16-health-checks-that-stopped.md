# H16: health checks that stopped were no sign beside a direct writer, or across a restart

Area: Late data

## How it showed

We went through [P16](p16-a-lone-tenant-that-reaches-nothing.md) for cases that do leave a sign, and found two in the simulation. Neither has `--external-url`, and in both the watermark passed points that were waiting.

- The load balancer goes down, and its health checks and one tenant stop. The other tenant writes straight to a node.
- A power cut takes the nodes and the load balancer, and the nodes are back first.

## The cause

Checks that stopped counted only if all writes stopped with them. And a node that had just started did not know that anyone used to check it.

## The fix

Checks that stop are a sign for as long as one tenant that stopped with them stays silent, as failed probes are. While others go on writing, it holds [only those that stopped](h19-a-tenant-that-feigns-an-outage.md).
An observer also keeps the regular checkers in the file of [F16](f16-direct-writer-after-a-start.md). After a start it suspects an outage until they have come, or any write has.
A write must be enough, since a checker is known by its `User-Agent`, which may change with an upgrade.

## The tests

`TestADirectWriterDoesNotHideAnOutageOfTheBalancer` and `TestABalancerWhoseChecksAreBackLaterThanTheNodesPagesNobody` in the simulation, which fail without the fix, and `TestHealthChecksAreMissedAfterAStart`.

## What it cost

If a tenant's hosts all die just as some program stops checking the nodes, its alerts wait until it is released. An `--external-url` that answers prevents it.
The second case needs cluster version 4.

## What failed first

Nothing.

## How it was attacked

A second reader had a tenant run checks of its own. As first fixed, that held every tenant for good, and not for ten minutes as this page said: see [H19](h19-a-tenant-that-feigns-an-outage.md).
A file that outlives its load balancer was only read about: the first write ends its suspicion, and the file is then rewritten.
