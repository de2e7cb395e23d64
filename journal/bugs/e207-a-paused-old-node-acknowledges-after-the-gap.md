# E207: a paused node of the old cluster acknowledges writes after the gap has ended, and they are lost

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data, and a wrong answer
- **Takes:** an ordinary fault: one node is paused for about 20 s during a promotion
- **Promise:** "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer" (the brief). The old cluster's tenants "become standbys, which page nobody and refuse writes" (docs/regions.md). Its limits excuse only a node that is *cut off* from its catalog. Here no network fails.

One of the old cluster's three nodes is paused. The standby is promoted, the old cluster yields, and eight writes wait at the paused node, within a sender's usual timeout of 30 s. The gap is filled, and its mark ends.

The node wakes, and answers those writes with 204. The samples are stored in the cluster that has yielded. The new cluster never gets them, and its answers are `complete`, with no warning.

## The cause

As the code was at f5a61808:

Only the intake refuses a standby's writes, by its own copy of the catalog (intake/admit.go). The partitions' leaders, which knew of the yield for 15 s, take the batch. `peer.takeOver` fills in once, after `stillAfter`, which assumes that 12 s outlast every write.

## The fix

A yield gives the tenant a new epoch, and is answered once each of its partitions refuses the earlier ones. The wait of 12 s is left only for an old cluster at version 11. See [Fencing by epochs](../fencing-by-epochs.md).

## The tests

`TestANodeThatMissesAPromotionAcknowledgesNothingAfterTheGap` and `TestALogRefusesTheWritesAndDeletionsOfAnEarlierEpoch`.
