# T403: a node that starts just before its bucket is mounted takes itself for a copy, so it seals nothing and deleted data stays

Area: Storage, backups and imports

**This bug is open.**

## Known issue

A node that starts just before its bucket is mounted takes itself for a copy, so it seals nothing and deleted data stays. It takes an ordinary fault. No test shows it yet.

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

## The cause, as the tester gave it

By reading, and it fits the log. `openFolder` in internal/bucket/folder.go makes a missing folder, on the local disk. So `checkRoot`, which is there to take a missing mount for an outage, passes. The node writes its claim there.

Once the share is mounted, `Claim.Renew` in internal/blockstore/claim.go finds the token of the node's own previous process. As `c.written` is true, it takes that for a rival, sets `isDuplicate` and writes the marker.

## The same mistake elsewhere, and a fix that would end its whole kind

Whatever shows an earlier token should do the same, such as a second `rsync` in a move of the bucket. Have each process keep its token in the data folder, so that the node knows its own earlier ones. And let only a new cluster make the bucket's folder.

## What has been tried

No fix has been tried yet.
