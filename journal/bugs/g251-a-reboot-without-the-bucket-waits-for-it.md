# G251: after a power cut, a majority waits for the bucket

Area: Joining, replacing and recovering

**This bug is open.**

## Known issue

A node that reboots while a peer and the bucket are both down waits for one of them, so a whole majority can refuse writes.

## How it showed

An outside test of 83ec5e3e found it, in the fix of [L19](l19-volume-saved-as-a-node-left.md). Three nodes lose power. Two return with whole disks, and the S3 store does not. Writes get 503 until the bucket is back.
The control, with the bucket up, passes. f5a61808 takes writes within 10 s. A pod's restart empties `/dev/shm` too, so it counts as a reboot.

## The cause

`openEvidence` takes a note that it cannot read for a sign that the disk may be old. That is the design: the note is all that tells a power cut from a rolled-back volume.
We kept the fix, because L19 loses acknowledged writes and this only refuses them retryably.

## Two histories

1. All three nodes and the bucket lose power. Nodes 1 and 2 return. They have all that was acknowledged, and should serve.
2. Node 1 stops, and node 2's machine is saved at that moment. Nodes 2 and 3 acknowledge more, and node 2 notes that in the bucket. Then they stop, and so does the bucket. Node 2's machine is put back, and nodes 1 and 2 return. They must not serve.

Both nodes have the same bytes in both, and all that differs is on node 3 or in the bucket. So whatever ends the wait in the first forks the log in the second. No second reader has judged that.

| Option | Why it serves only one of them |
|---|---|
| Wait for the bucket only for a while | The histories stay alike for as long as the outage lasts |
| Go on, and mark answers until the note has been read | Answers would be honest, but the new writes fork the log, and one side's acknowledged samples are then lost |
| Mark a clean stop on the disk | A snapshot of a stopped machine has the mark too, and a power cut leaves none |
| Trust a peer that has run throughout, and saw the last process end | That peer may have been cut off for a whole run in between. It would not help after a power cut either |
| Write the note before going on without a peer, or else stop | The note is no more readable for that, and every failover would need the bucket |

The wait needs no operator: it ends when either the node or the bucket is back. A restart that keeps the machine's memory does not wait at all.

## The test

`TestAMajorityServesAfterAPowerCutThatAlsoTookTheBucket` in `test/cluster` is marked as expected to fail.
