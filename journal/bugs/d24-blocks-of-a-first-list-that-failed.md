# D24: the blocks of a partition's first seal stayed in the bucket for good if its proposal failed

Area: Storage, backups and imports

## How it showed

To attack the fix of [D18](d18-blocks-from-before-going-back.md), we had the simulation of three replicas demand that the bucket end up with nothing but the listed blocks. It had looked only under the list's present ID. Several seeds left blocks behind, which no deletion or retention would ever reach.

## The cause

A list's ID was chosen with its first version, and the blocks were uploaded before the log had accepted that. Each failed attempt used another ID, and objects of an unknown ID are never deleted.

## The fix

With a bucket, the first version of the list is empty, and the first blocks are built once the log has accepted it.

## The tests

`TestNothingIsUploadedUnderAnIDThatTheLogHasNotAccepted` in `shard` fails without the fix, and passes. The simulation keeps the stricter demand, and passed it for 180 seeds with deletions and 180 without.

## What it cost

One more entry in each partition's life. No format changed. What earlier attempts have left stays in the bucket.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. They made the same demand of the simulation that loses blocks, and found three more ways to leave a block behind. They are [D29](d29-uploads-under-an-unknown-id.md).
