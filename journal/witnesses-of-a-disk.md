# What can vouch for a disk when its whole machine may have been rolled back?

Date: 2027-01-10. Status: current.

Area: Joining, replacing and recovering

**Problem.** A machine that is put back from a snapshot has the bytes that it had after a power cut at that moment, progress file included. If the nodes that know better are down, it served old data as complete: with one replica
([L60](bugs/l60-an-only-replica-on-a-machine-rolled-back.md)), or beside a node that had left just then ([L19](bugs/l19-volume-saved-as-a-node-left.md)). Both had been judged to have no fix.
But an ordinary restart of all nodes, and a power cut from which one does not return, must need no operator.

**Decision.** A node weighs evidence from outside its disks at each start (`multiraft.Evidence`).

| Evidence | Means | The node |
|---|---|---|
| The machine's memory has a number, and the disk has reached it | The disk is the newest | Goes on as before |
| The bucket's note is ahead of the disk, or cannot be read yet | The disk is suspect | Waits for the silent voters, as a copied folder does |
| Neither | Nothing is proved | Needs one witness for a group of which it is the only voter |

The node writes the note once a peer is 1.6 s behind in hearing it, and again at doubling intervals up to a minute. A snapshot from before the last note is found by the note. One from two seconds later on shows by itself that the peer had left.

## What else was weighed

| Option | Outcome |
|---|---|
| An only replica always waits for another node | Built earlier. A node that had merely restarted no longer served, and `TestExistingTenantsDoWithoutTheCatalog` hung |
| It waits if the kernel's boot ID has changed | Misses a file system that is rolled back on a running machine. Lost on paper |
| A counter in memory as evidence against the disk | Tried for L19, and lost at each reboot. We had looked at it the wrong way round: as evidence *for* the disk, its loss only costs a wait |
| Any member ends the wait | One that had left before the snapshot knows nothing |
| A majority of the catalog ends it, as for a copy | More than is needed: one node that heard the last run can tell |
| A note for every acknowledgement | Every write would depend on the bucket |
| Notes at other nodes | Those that share a log with the node are witnesses already. Nodes without replicas could add to that, which is not built |

**A wrong guess.** At first the memory also overruled an operator who had deleted the progress file, as the node's error tells them to. A node that stops with that error now resets the memory.

## What it costs

- With `--replicas 1`, a rebooted node serves only once one other is up. In a cluster of two whose other node is gone, that takes `tidemark recover --lost`, as its catalog does anyway.
- A node that reboots while both a peer and the bucket are down waits for one of them.
- For each lost node, each of its peers writes eight small objects in the first minute, and then one a minute.
- Five more writes a second of 85 bytes, to memory, with one replica or a bucket.

A machine that is put back together with its memory has not restarted, and none of this sees it.
