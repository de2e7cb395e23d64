# D33: disputed copies were dropped as soon as the replica that lacked them fell silent

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D31](d31-a-paused-replica-silences-the-others.md). Two replicas had a copy of the bucket, and kept a block because the third had said that its bucket lacked it. Then the third gave no answer, once. The block was dropped, and when the third was refilled it could not read those points.

A replica is always silent for a while before it is refilled, so the copies would have gone just when they were needed.

## The cause

A dispute was not remembered. The question is repeated every 30 s at least, and each time a replica that did not answer had no say.

## The fix

A replica remembers which others have objected. From then on it takes their silence for an objection, until they have seen every block that it could drop, or are no longer replicas.

It hears all the others before it goes on, so that each objection is remembered and not only the first.

It remembers that only in memory. If it restarts while the objector is silent too, it knows no more than if that had been down all along, which is what is left of [D27](d27-majority-with-a-copy-of-the-bucket.md).

## The tests

`TestAReplicaThatHasDisputedABlockKeepsItsSayWhileItIsSilent` in `shard` failed without the fix, both with an error and with a timeout for the silence. `TestAReplicaThatHasSeenEveryBlockSinceItsDisputeHasNoSayWhileItIsSilent` checks that an objection ends. `TestEveryReplicaThatHasDisputedABlockKeepsItsSay` has two objectors among five replicas, and fails if only the first is remembered. We did not run it on real processes.

## What it cost

If the node with the wrong bucket is stopped and not corrected, the others' disks go on growing until it is removed. Their logs name it. While a block is disputed, a replica that is paused holds up each question about it for two seconds.

## What failed first

The first fix stopped listening at the first objection. A second reader found that, as told below.

## How it was attacked

A second reader made the replica forget its objectors, and the test failed for both kinds of silence. By reading, an objection ends when its node is no longer a replica. Only the first objection to a block was remembered, so of two replicas that lacked it, the other had no say while it was silent. That has since been fixed. They did not run it on real processes.

Another reader undid that later fix, and saw its test fail. By reading, hearing every replica adds at most the two seconds named above, and no caller uses the list of nodes that comes with a dispute. They found nothing.
