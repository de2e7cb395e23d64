# L14: one unreadable sector in the log or a manifest stopped a node at every start

Area: Joining, replacing and recovering

## How it showed

With reads of one file made to give EIO, the node exited at five starts of five, although two healthy replicas could have refilled it.

## The cause

A failed read was treated as a failed sync is, and not as damage.

## The fix

EIO from reading the write-ahead log, the identity or the catalog counts as damage, so the node rejoins and is refilled. From opening a snapshot it marks that one replica as damaged. A failed write or sync still stops the node.

## The tests

`TestAReplicaWhoseManifestCannotBeReadIsCopiedAgain` and `TestALogThatCannotBeReadCountsAsDamaged` in `internal/multiraft` were seen to fail without the fix. The first case was run again with strace on real processes, and passes.

## What it cost

A read that fails only once now costs a refill, if the other nodes can do without the disk ([L27](l27-a-passing-read-error-discards-a-majority.md)). The old data is kept until that is complete, and a node with the only copy still stops.

## What failed first

Nothing.

## How it was attacked

Nothing beyond those tests.

A second reader made reads of the log fail on two of three nodes for one start only, with strace. Both put their intact disks aside, and the cluster stayed down, while 18c2b0d came back with every point. That is [L27](l27-a-passing-read-error-discards-a-majority.md), which has since been fixed. Read errors in a manifest were not attacked.
