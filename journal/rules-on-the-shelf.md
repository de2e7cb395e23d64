# Must every node hold all rules?

**Problem.** In a run of Harborlight on 24 machines each node had 85 to 103 MB of rules' text in its heap, 48 MB in the buffer with which it saved the catalog, and about 60 MB of tenants' records.
The 400,000 rules took 145 of the catalog's 192 MiB of room, so twice as many were refused. The plan was to move the text to each tenant's partition. **It stays in the catalog, compressed, and leaves the heap for the disk.**

**Invariant.** Every saved catalog, snapshot of its log, backup and copy that is sent has the text of every acknowledged group, as before. Only where a running node keeps the bytes has changed.

## Why not the partitions

| | Text in the tenant's partition | Text in the catalog, and on the shelf |
|---|---|---|
| Copies | 3 | Every node's disk, up to 5 logs, and the bucket |
| A partition's replicas are all lost | Its tenants' rules go too, or come back as of the last backup. Nobody is paged, and no default can be right | One surviving disk has all rules |
| Saying that a group is not being evaluated | Needs a list of groups outside the partition, so the catalog keeps a record for each anyway | As before |
| An edit | Two logs, since limits, revisions and a tenant's deletion are ordered by the catalog's version. Either may be recovered without the other | One entry, as before |
| Finalizing | A migration of all groups | Nothing. Old groups are compressed at their next edit |

That design was not built. To be as safe it would have needed a copy of each text outside its partition, which is what the catalog is.

## What was built

**Compression.** From version 11 the node that takes a group deflates it. Replicas never compress, since a library's output may change between releases. They compare a SHA-256 of the plain text, so posting the same text again is no edit, whichever form is stored.

**The shelf.** A node saves the whole catalog anyway, so after a save it notes each text's offset and checksum in that file, and drops the bytes. There is no second file to collect or to fill the disk.
It keeps the texts of each tenant that has a group on one of its replicas. A placement is saved before the node acts on it, so they are back before it can lead. Evaluating rules thus never waits for this file, and three nodes with three replicas shelve nothing.

| Question | What won | What lost |
|---|---|---|
| A text cannot be read back | The node exits. At its next start a damaged catalog has it rejoin, as it always did | An error for the caller. Several would take an empty flow to mean that the group records nothing, and remember that. Fetching it from a peer would wait for ever for a revision that the others have finished |
| With one replica | Nothing is shelved, since such a node cannot rejoin | |
| How to read | `pread`, through a handle | Mapping the file, which would have left the field a `[]byte`. The collector does not follow such a slice, so nothing could say when to unmap it |
| Which hash lets two tenants share a text | SHA-256 | XXH3, whose collisions a tenant could make |

A seeded test plays edits, deletions, moves of replicas, failed saves and copies that are replaced, against a plain map of what was acknowledged.
