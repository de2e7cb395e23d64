# D35: exemplars that waited for their partition took memory that nobody counted

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D34](d34-acknowledged-exemplars-were-dropped.md). Two nodes of three were killed, and six tenants sent the third 480 requests of 1.6 KB, each with 260 exemplars of one series that had 3.8 KB of labels. They had the default limits. The node had `--memory 512MiB`, and grew to 852 MiB.

## The cause

A request's exemplars share the labels of their series, and it was charged for those once. The message to the partition repeats them for each exemplar, and so took a MiB, in two or three copies. Since D34 those are held for up to 8 s when the partition is down.

## The fix

A request reserves the memory for those copies when it has been decoded, as part of its tenant's share. If there is none it gets 503. It is never called too large for their sake.

## The tests

`TestExemplarsThatWaitCountTowardsTheMemoryForWrites` in `intake` fails without the fix. In the first case the node now grew to 206 MiB. The three floods of exemplars still pass.

## What it cost

A request with exemplars reserves up to 3 MiB more, so fewer large ones are under way at once. Others are not affected.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw its test fail. In the intake's simulated cluster, with 128 MiB, they sent requests of 250 to 60,000 series, with an exemplar each and without. No reservation was left over after a 204, 413 or 503, and the same requests got 413 with the fix and without.

On a node with no memory free they found [D38](d38-exemplars-kept-a-request-out-of-a-full-node.md), which the fix had caused. It is fixed.
