# C670: a replica that had been away could be paced for good

Area: Tenants, strangers and overload

## How it showed

A second reader found it in the code, and it was never released. On two cores that other programs kept busy, the delay was 3 to 15 ms whatever the nodes did, so a returning node had only its guarantee.
That run's load was light, and it caught up in 19 s. But where applying needs more than a quarter of a node, the replica would only fall further behind. Its node would never be ready, and its leader would have one successor fewer.

## The cause

Pacing ended only once the replica was current. It assumed that holding work back shortens the delay, which is not so if the delay is another program's.

## The fix

Pacing ends after two minutes in any case. That is longer than the 90 s in which a cluster is meant to recover.
Pacing only while the backlog shrinks would be more exact, but a follower's backlog also grows while it receives the log. It was not built.

## The tests

`TestAReplicaThatHasBeenAwayIsPacedButNotForGood`, on simulated time. Without the fix the replica is 1,600 entries behind at its end.
