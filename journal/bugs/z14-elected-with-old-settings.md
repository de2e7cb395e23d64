# Z14: a replica that had missed a longer lateness paged falsely when it came to lead without the catalog

Area: Old copies of the catalog, and late calls

## How it showed

A node was away while `lateness_seconds` was raised, with 200. It came back, reached its partition's other replicas but not the catalog, and was made leader. A sender that was within the new lateness then paged. The same leader let its own intake store a pair by the old `ha_replica_label`. Outside a test this needs more than five nodes, and a split that no relay gets round.

## The cause

The fix of [Z6](z6-old-lateness.md) waits for the leader and most replicas, so that one dead node does not block changes. Nothing told the remaining replica that it had missed one.

## The fix

A new leader asks most voters for the highest version that they have confirmed. One of them has every change that was bound. If its own copy is older it catches up, from that voter if the catalog does not answer. Until then it evaluates no rules and takes no writes for the partition. This is `Catalog.Inherited`. It needs only the majority that leading needs. A version in the partition's log would have needed a new kind of entry, and would still have had to be fetched from somewhere.

Three things had to change for that to be sound:

- `Bind` took half of the listed replicas for a majority, so the leader and a learner could do. It now counts voters, in the leader's term.
- A node saves its copy before it confirms, so that a restart cannot take that back.
- A node never lets a watermark go back, and one that was split has gone on by the short lateness. Rules now rely only on marks that were found under the tenant's present terms.

## The tests

`TestALeaderThatMissedALongerLatenessPagesNobody` is the first case, and `TestALeaderThatMissedAReplicaLabelStoresAPairOnce` is new. Each failed without the fix, and passes now. `TestAChangeIsBoundOnlyIfNoLaterLeaderCanMissIt` and `TestRulesRelyOnNoMarkFromAShorterLateness` were written with the fix, for the first and the last of those points. `TestANodeConfirmsNoChangeThatItHasNotSaved` and, on a real process that is killed, `TestAChangeThatIsDoneIsOnTheDiskOfItsReplica` came later, for the second. Each fails if the save is taken out.

## What it cost

After each election a partition's first writes are sent again, for one round trip, and its rules begin one tick of 200 ms later. Each message of points costs the leader one atomic read for each partition. We did not measure either. It needs cluster version 3.

## What failed first

Nothing failed. The three points above were found on paper.

## How it was attacked

Only on paper, with elections that overlap a `Bind`. That is why both sides compare terms. We did not work through a change of voters that falls between the two, on nodes that all stay split from the catalog.

A second reader only read it, for a voter that comes back with an old disk, as in [Z26](z26-an-old-disk-tells-a-retention.md). That one reports an old term, so a new leader does not count it.
