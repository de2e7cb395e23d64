# L40: a snapshot whose source hung kept a node from catching up

Area: Joining, replacing and recovering

## How it showed

A node needed snapshots of two groups, which took turns since [L38](l38-snapshots-that-share-the-limit-all-come-late.md). A read hung on the first one's source, whose node went on answering. Neither group caught up. Nor did the first when another node became its leader, which was so before L38 too.

## The cause

A transfer ended only if it was refused, or if its source's whole node fell silent. Until then it kept its turn, and its source.

## The fix

A transfer that has got no further for 30 s gives up its turn. It goes on, since a large snapshot may take that long to write. If the group has another leader, it ends, and the replica asks that one. Waiting for the node's own limit does not count.

## The tests

`TestASnapshotWhoseSourceHangsMakesWay` in `internal/multiraft` is the first case. It was seen to fail without either half of the fix, and passes.

## What it cost

Snapshots that take over 30 s to write may share the limit again. A transfer still waited for a source that hung and stayed the leader, until L47 was fixed.

## What failed first

The first test hung the receiver's own disk by mistake.

## How it was attacked

A second reader let a read hang on a source that stays the leader. The replica never caught up, which is [L47](l47-a-read-that-hangs-on-a-leader.md) and is fixed. Nothing else was tried.
