# T375: one paused node delays changes of the catalog at the others

Area: Old copies of the catalog, and late calls

## How it showed

An outside test of tokens paused one of three nodes, and revoked tokens at a second. The third took four of ten for another 1.1 to 2.3 seconds.

## The cause

A node keeps one long poll open, and moves it to the next replica whenever nothing has changed. At the paused one it waited three seconds, and heard nothing meanwhile. Every kind of change was as late.

## The rule, and the fix

A node does not wait for news from a peer that it knows to be silent. `Catalog.poll` passes those over, and leaves one that falls silent.

Keeping two polls open would also cover the first seconds of a pause. It would double the replicas' load, and two of five can be down.

## The cost

An idle node pings the catalog's replicas, to know which answer.

## The test

`TestASilentReplicaDelaysNoChange`.
