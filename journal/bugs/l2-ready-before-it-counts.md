# L2: a node that was still being filled said that it was ready after 10 s

Area: Joining, replacing and recovering

## How it showed

A wiped node, and one that had only been down, answered 200 to `/-/ready` while they still fetched a partition. A rolling restart then stopped the next node, and writes got 503. It was also found as U10.

## The cause

After ten seconds half of the replicas were enough, so that a partition which is down would not keep the node unready. Nothing told a replica that is behind from one whose partition is down, and a replica that awaits its first snapshot showed no leader at all.

## The fix

The log now says whether a replica has a source: a leader, and for a damaged one a snapshot on its way. The node is unready while any replica that does not count yet has had one in the last ten seconds. Counting reachable voters instead would keep every node unready for a partition that is down although its nodes run.

## The tests

`TestANodeWithANewDiskIsNotReadyWhileItIsBeingFilled` and `TestANodeThatWasDownIsNotReadyWhileItIsBehind` are the cases that first showed it. They were seen to fail on 18c2b0d, and pass.

## What it cost

A node takes no clients from a load balancer until it has caught up, however long that takes.

## What failed first

Nothing.

## How it was attacked

Nothing beyond those tests.

A second reader read the change and reran the first case, and tried nothing else.
