# D78: a leader went back from a refused block to those that a stale leader then deleted

Area: Storage, backups and imports

It was caused by the fix of [D70](d70-a-refused-block-stops-sealing.md), and is what the fix of [D76](d76-going-back-from-a-refused-block.md) left. Cluster version 7's release does not have it.

## How it showed

A second reader played it in one process. A leader merges two blocks, and the next leader has yet to adopt that list. The bucket refuses what is missing, refuses the merged block for a while too, and does not list it yet. The new leader reads the two blocks and goes back to them. The former leader has not heard of that, and deletes them.
Once the bucket was well, the list named two deleted blocks and not the merged one, and the leader's reads of those points failed. The merged block was still in the bucket, and was not taken for garbage. When the replica that had adopted the merge led again, the list named it again.

## The cause

That a replaced block can be read now does not show that it will stay. It is garbage under the logged list, and whoever holds that list may delete it without asking.

## The fix

After a refusal, a leader goes back only if the logged list has replaced none of the blocks that it serves.

## The test

`TestALeaderDoesNotGoBackFromARefusedBlockToThoseThatAStaleLeaderDeletes` in `internal/shard` fails without the fix.

## What it cost

A part of [D70](d70-a-refused-block-stops-sealing.md#what-is-left) is open again, as it is at version 7.

## How it was attacked

A second reader saw the test fail without the fix, and the other tests of refusals pass with it. By reading, the new condition implies the one that it replaces, so a leader goes back in fewer cases and in no new one. They played no new history.
