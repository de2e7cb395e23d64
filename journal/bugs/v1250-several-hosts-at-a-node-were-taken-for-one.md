# V1250: hosts that were cut off from one of two nodes paged falsely

Area: Late data

The fix of [V101](v101-a-host-that-died-while-its-node-was-away.md) brought it, and the last release does not have it.

## How it showed

A second reader compared the census's test for one host with the intakes'. The simulation then showed two cases with each seed tried. In both, a tenant writes to two nodes' own addresses, and the way to one is cut.

- The hosts there share an `instance`, such as `node-exporter:9100`, and differ in an external label. The intakes found several hosts, and the census one.
- There is one host, which is awaited because most tenants have stopped with it. The census ended that wait.

## The cause

The census was meant for an address whose other hosts have left. It asked neither whether there had been others, nor whether any had left. And it compared fewer labels than the intakes do.

## The fix

Only a source that had several hosts is asked about. Each label that names a machine must have one value, and a job's `up` must be one series. Series with neither a host label nor `up` are one host's only if some of the source's have left.

We did not demand that of all. A source is sized anew each minute, so a host that dies over a minute after the others have left would be awaited for two hours. That is now so only without a host label and without `up`, and it comes with the notice.

## What is left

Hosts without a host label or `up` that share an `instance` still pass for one, if some of the address's series have just moved or ended without stale markers.

## The tests

`TestHostsOfOneNameAreAwaitedWhenTheirWayToOneOfTwoNodesIsCut`, `TestTheOneHostAtANodeIsAwaitedWhenMostTenantsStopWithIt`, and three rows of `TestWhichSeriesAreOneHosts`. V101's tests pass unchanged.
