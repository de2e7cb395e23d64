# P28: an edit of a rule group that got 503 brought the group back after its deletion

Area: Checking the fixes

## How it showed

In the story `storm` with seed 270140, a node that was cut off answered 503 to an edit of a group. The split healed, and 0.35 s after that answer the group was deleted at another node, with a 202. The next reads had the group, as the refused edit had it.

## The cause

The edit's call to the catalog's leader arrived after its caller had given up, and was proposed all the same. It is [P20](p20-save-after-503.md), whose fix covered the partitions but not the catalog.
The catalog's own fence voids a node's lost attempts only at that node's next change. Settings, pagers and tokens take the same way.

## The fix

The catalog proposes through an `rpc.Order`, as the partitions do since [L5](l5-late-copies.md). Its leader asks the caller whether it still waits.

## The tests

`TestAnEditThatGot503BringsNoDeletedGroupBack` in `test/cluster` failed three times of three without the fix, and passed three times with it. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the story.

## What it cost

One more round trip for each change of the catalog that comes from another node. The last section has a rough measurement.

## What failed first

Nothing.

## How it was attacked

We did not attack it. A caller of release 0.1.0 cannot be asked, so its changes can still come late.

A second reader cut each node off in turn while its connections were still open, had a change of settings refused there, and made another at a second node. The later one stood each time.
The reader also had 36 clients change settings at all three nodes for 10 s. None was refused. They made 29,700 changes, against 39,700 with the program of 18c2b0d, in one run each on a busy machine.
With one node's messages delayed by 200 ms none was refused either, and the slowest change took 1.6 s with both programs. A cluster with nodes of 0.1.0 was not tried.
