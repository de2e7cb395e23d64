# Must every node hold all rules?

Date: 2027-01-10. Status: current.

**Problem.** In a run of Harborlight on 24 machines each node had 85 to 103 MB of rules' text in its heap, 48 MB in the buffer with which it saved the catalog, and about 60 MB of tenants' records.
The 400,000 rules took 145 of the catalog's 192 MiB of room, so twice as many were refused. The plan was to move the text to each tenant's partition. **It stays in the catalog, compressed, and leaves the heap for the disk. The ceiling is eight times as high, and is not gone.**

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
It does not cover the bucket or `recover`, whose own tests pass unchanged.

**More room.** The log's snapshot is now a file, which is written and sent in pieces, and an answer between nodes may have 1 GiB. The room went from 192 to 512 MiB.

## What each gains

One process made the benchmark's groups for 30,000 tenants, and held them as one of 24 nodes would, with one partition for each tenant. The heap is that of the decoded catalog, tenants' records included. Each row is one run.

| Rules | Text | Room, MiB | Saved, MB | Heap, MB | With the shelf | A save, processor seconds |
|---|---|---|---|---|---|---|
| 400,000 thresholds | plain | 145 | 131 | 129 | 46 | 1.8 |
| | compressed | 62 | 44 | 58 | **37** | 0.8 |
| 800,000 thresholds | compressed | 90 | 70 | 81 | 44 | 1.4 |
| 800,000 of the real mix | plain | 311 | 301 | 266 | 67 | 3.1 |
| | compressed | 100 | 80 | 89 | **45** | 0.9 |

The benchmark's text flatters compression, since its rules are made from a dozen patterns and have no prose. The shelf does not depend on that.
Tenants are now also written one at a time, which should remove the 48 MB buffer. We did not measure that by itself.

## What is left of the ceiling

A node that starts or joins decodes the whole catalog before it shelves anything, and a backup and the bucket's copy are each one piece of JSON. Three nodes, with a room full of random text, on a busy machine:

| Room | A wiped node has all groups again after | A restart | Most resident, GiB |
|---|---|---|---|
| 768 MiB | 51 s | Not run | 4.6 |
| **512 MiB** | 27 s | 46 s | 5.5 |

The call that brings a newcomer the catalog had 30 s, and [now has what it needs](bugs/e528-a-new-node-must-get-the-whole-catalog.md). We first chose 768 MiB, and took it back, since a slower machine might then never join. That leaves about four million rules like the benchmark's, or ten times Harborlight.
To have no ceiling, a node must save only what has changed, and fetch texts by their hash. By then the tenants' own records, at 2 KB each on every node, would be the next one, wherever the rules are.
