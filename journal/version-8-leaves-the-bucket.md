# Version 8 leaves the bucket's protocol

Date: 2027-01-10. Status: current.

## The problem

A partition from cluster version 8 went on sealing by that version's rules until it was idle, and only then got [its head](one-head-in-the-bucket.md). So two protocols were live, for a state that lasts seconds. The older had 712 lines, for going back to an earlier list, salvaging, and doubting a pointer. Most stories of `shard` also ran on it by default, and only a list of them with a head.

## The options

| Option | Outcome |
|---|---|
| Refuse such a cluster, and have it pass through 0.4.0 | Lost on paper. A node cannot tell before it has replayed each log, by when it has written to its folder. And a partition of 0.4.0 may still lack its head, if its bucket was unfit |
| Convert offline, in a command | Lost on paper. The replicas' logs differ, so only a leader knows the last list |
| **The leader makes the logged list the first head, before anything else** | Chosen. `shard/v8_lists.go` has 60 lines |

The head's own protocol then does what the old one did:

| What version 8 may have left | Now |
|---|---|
| Periods that are not sealed, and deletions that are not purged | They follow the first head |
| A logged block that the bucket lacks | A leader that never saw it seals it again |
| A log that has gone back | The later list is set aside, answers are marked, and `restore --from-bucket` brings its points back. They were salvaged without an operator |
| A leader that reads from a later list than the log's | It logs its own list first |

## What it costs

A partition without a head seals nothing while its bucket is unfit for one, as a new partition does. A full stop is refused for such a bucket, and so was finalizing to version 9.
A follower that is ahead of the logged list cannot compact if it comes to lead before the first leader has sealed as far. Its points are safe, and the next leader goes on.

## What the oracle found

It now reaches version 8's state by sealing on the disks and moving the blocks. That showed a fault of any cluster that is given a bucket: a snapshot that began before the move failed, if the replica dropped a file meanwhile. The files now stay until it is written.
Of 600 seeds, 152 took over from version 8. One that did not shows [V302](bugs/v302-a-lost-head-can-mark-a-whole-log.md), with the earlier code too.

About 2,400 lines of tests went with the code, and [some stories changed](changed-tests/stories-with-a-head.md).
