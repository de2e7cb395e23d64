# G251: after a power cut, a majority waits for the bucket

Area: Joining, replacing and recovering

**This bug is open.**

## Known issue

A node that reboots while a peer and the bucket are both down waits for one of them, so a whole majority can refuse writes. No test shows it yet.

## How it showed

An outside test of 83ec5e3e found it, in the fix of [L19](l19-volume-saved-as-a-node-left.md). Three nodes lose power. Two return with whole disks, and the S3 store does not. Writes get 503 until the bucket is back.
The control, with the bucket up, passes. f5a61808 takes writes within 10 s. A pod's restart empties `/dev/shm` too, so it counts as a reboot.

## The cause

`openEvidence` takes a note that it cannot read for a sign that the disk may be old. That is the design: the note is all that tells a power cut from a rolled-back volume.
We kept the fix, because L19 loses acknowledged writes and this only refuses them retryably.
