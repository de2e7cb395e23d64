# T652: a short local copy of a sealed block stops a partition's only replica, though the bucket's copy is good

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs with all local copies cut short, and 1 of 2 with one at random. The control, which flips a byte of each instead, passed 1 of 1. A run takes about six minutes, since the log must have been trimmed.

A single node has a bucket. While it is stopped, its copies of sealed blocks are cut short.

Expected: it fetches them again, as it does after a flipped byte.

Got: 45 s after the start, answers are empty and marked, and writes get 503. The log says "see tidemark recover --reset". That would throw away the unsealed points, which are intact.

## The cause, as the tester gave it

By leads/tools3.md, which the log fits: `openMachine` in internal/multiraft/core/machine.go takes a snapshot with a file that is "missing or of the wrong size" for damaged as a whole. Before the log is trimmed, it replays that and does right.

## The same mistake elsewhere, and a fix that would end its whole kind

Let a snapshot open without a block that the list says is in the bucket.

## The fix

**The rule:** only the shard knows which of its files it can do without. `Folder.Prepare` leaves blocks to it. It passes over a copy that is missing or of the wrong size if its list is in the bucket, and otherwise calls the snapshot damaged, as before. No format changes.

## The tests

`TestASnapshotOpensWithAShortCopyOfABlockThatIsInTheBucket` and `TestAShardDoesWithoutAShortCopyOnlyIfTheBucketHasTheBlock` in `internal/shard`. The case was not run again on a real node, which takes five minutes to trim its log.
