# F34: an outage just after a node was gone used up the last horizon of senders that roam

Area: Late data

## How it showed

It was found by reading, during the fix of [F33](f33-a-gone-node-kept-an-earlier-loss-waiting.md). A node is cut off for 200 s, and then its process ends. One series knows only that node. A minute later, the load balancer is down for four minutes.
A sender that had kept to the node, and knows others, was given up 30 s into that outage, in which no try could get through. Its alerts would have paged.

## The cause

Time stands still for a loss while no sender can reach the cluster. But while other series kept the roll open, the horizon for those that roam was measured by the plain clock.
It needs a node that is gone only well after its loss. Otherwise the ordinary loss still holds when the outage begins, and is extended.

## The fix

An outage that begins within that horizon extends it, as it does if the roll has closed. Only readers have changed.

## The test

`TestAnOutageInTheLastHorizonKeepsSeriesThatRoam` in `watermark` fails without the fix. It also checks that the wait ends after the outage. It was not played with real processes.

## What it cost

A host that died with the node pages a horizon after such an outage, where it paged during it.

## What failed first

Nothing.

## How it was attacked

By its author, with the simulations of `make test-sim`. A second reader saw the test fail without the fix, and found nothing in [random stories with outages](f33-a-gone-node-kept-an-earlier-loss-waiting.md#how-it-was-attacked).
