# L97: a first node no longer rejoined from a copy of its running disk from before an upgrade

The mark of [L12](bug-l12-a-node-that-began-alone.md#a-restored-process-that-never-sees-its-peers-file) brought this, as a known cost, and no release had it. Nothing was lost, but a healthy node waited for the operator.

## How it showed

A second reader copied the disk of a single node while it ran the earlier build, upgraded it, let it grow to three, and put the copy back. It logged that it had stopped serving, where the earlier build rejoins by itself.

## The cause

Such a disk has no `node/state-mark`, and that was taken for a process which could not see its folder for state. So every snapshot that existed at the upgrade had become worse.

## The fix

A disk without that file is judged as before, by the peers file alone. A process of this build that cannot see its folder saves a mark of 0, so its disk is still kept.

## The tests

`TestAFirstNodeRejoinsFromARunningCopyOfABuildThatLeftNoMark` in `test/cluster` fails without the fix. It removes the file from the copy. The first case was run again with the real earlier build, and the node rejoined with every point.

## What it cost

A process of an earlier build that is restored with its memory, and never sees its peers file, still loses its writes, as it does under that build. That is far rarer than a snapshot of a volume.

## What failed first

Nothing.

## How it was attacked

No second reader has attacked it.
