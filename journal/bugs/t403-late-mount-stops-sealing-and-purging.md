# T403: a node that started just before its bucket was mounted took itself for a copy

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, in which the mount comes first, passed 2 of 2.

1. Three nodes have `--bucket file:///mnt/tidemark`, a shared folder as in docs/storage.md.
2. One machine reboots. Its node starts five seconds before the share is mounted. Its address and data folder are the same, and there is no copy.
3. A tenant is deleted.

Expected: all goes on once the share is there.

Got, five minutes later:
- The partitions that the node leads, 3 of 8, seal nothing: "this node may be a copy". So the disks fill, and the bucket falls ever further behind.
- The bucket has `CLUSTER/shared`, so no node deletes anything. All 8 blocks of the deleted tenant are still there. In the control they had gone in under two minutes.

By the code, both last until an operator deletes that object. The log speaks of a move or a copy, and there was neither.

## The cause

By reading, and it fits the log. `openFolder` in internal/bucket/folder.go makes a missing folder, on the local disk. So `checkRoot`, which is there to take a missing mount for an outage, passes. The node writes its claim there.

Once the share is mounted, `Claim.Renew` in internal/blockstore/claim.go finds the token of the node's own previous process. As `c.written` is true, it takes that for a rival, sets `isDuplicate` and writes the marker.

## The fix

*Only a process that runs is a rival.* The data folder keeps the tokens of its last 16 processes, in `node/claims`. A node that meets one of those replaces it without a marker, unless there is one. If the folder is a copy of a running node's, that node has left the marker before it wrote its token again.

To refuse a missing folder would not help where the mount point exists and is empty. To forgive each token only once failed at the second late mount, which finds the first one's claim. The cost is one small write at each start.

## The tests

`TestANodeThatStartsBeforeItsBucketIsMountedIsNoCopy` and `TestACopyOfARunningNodeDoesNotTakeItForItsPredecessor` in `internal/blockstore`.
