# Opening version 10, and deleting the writers of version 8

Date: 2027-01-09. Status: current. Its switch, `WritesV9`, was deleted in 5815742d, when upgrades began to roll from version 10.

## The problem

1a1dfa2e is released with cluster version 9, and many fixes need a new format. A build writes two versions, so version 8 had to go. But 1a1dfa2e let a cluster stay at version 8 for good if its store lacks conditional writes, and this release cannot seal into such a store.

## What was done

The switch, `WritesV9`, went in first and alone, so that no fix waited. Then the writers of version 8 were deleted from intake, queries, heartbeats and the API, with the package that watched the load balancer.

| Option for an unfit store | What came of it |
|---|---|
| Upgrade, and seal nothing until the store is mended | Rejected. The disk is barred to older releases by then, and fills |
| Stay at version 8, as 1a1dfa2e did | Rejected. It keeps all the writers |
| **Try the bucket before the folder is touched, and exit** | Chosen. The old release still starts, and the operator copies the objects to another store |

`recover` bars the disk too, so it makes the same check. The price is that a node in a full stop does not start while its bucket is merely down.

The fixture `0.3.0.zip` was recorded by the program of 1a1dfa2e. It adds what came with version 9: tallies of two streams, a team's own limits, rules and tokens, rejections, the history of alerts, and a lane that owes windows.
`tidemark-lab verify --scenario full-stop` is new, and CI plays it from 8159ec6b under load.

## What went wrong on the way

- **The test of a rolled upgrade hung when it was moved from version 1 to version 8.** Two upgraded nodes did not serve beside a third that was still old. That looked like a bug in the full stop. It is the guard against old disks: the second node had run on after the first last heard it, so only the third can confirm its disk. The test now plays both versions, and asks for the two nodes' majority only at version 1, as before.
- **A first recording could not be read back,** because it kept a warning whose text has the present time in it.
- **A recording that posted `rules/skip` ten times a second never got its next window** in one run of three. With one post it took 3 s. That was not traced, and is a lead.

## The last writers

The ruler's policy `LeaveGaps` and the shard's `writesV8` outlived the others, because the tests of their readers used them to make gaps and lists without a head.

| Way to keep those tests | What came of it |
|---|---|
| Record each test's state with the old writer | Not built. Some 90 tests go on from the middle of a simulated fault, and each would need its own recording of three logs, a catalog and the points |
| Write gaps and lists by hand, in a few new tests | Not built. It would have given up the stories, which are what found the readers' bugs |
| **Have the tests' world leave what version 8 left** | Chosen. The ruler's fake log adds the gap to a window's entry. The shard's stories begin a list without a head, and refuse the head |

That removed 1,570 lines for 170 in tests. The stories still cover 90% of the statements in the ruler's `v8_*.go`, where they had 92%. The stand-ins are not the old program, so the fixtures of each release and `Promises/full-stop` remain the proof that real data opens.

[The tests that went](changed-tests/the-writers-of-version-8.md) have their own page, and so do [the last ones](changed-tests/the-last-writers-of-version-8.md).
