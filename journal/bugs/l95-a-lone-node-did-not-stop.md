# L95: a node that was alone did not stop while its folder for state hung

Area: Joining, replacing and recovering

## How it showed

In an attack on the last fix of [L12](l12-a-node-that-began-alone.md). A single node took a write, and a named pipe was put in the place of its peers file, which hangs a reader as a failed file server does. The node went on taking writes, but 25 s after SIGTERM it was still running. No release had this.

## The cause

`watchForRestoredMemory` reads that file five times a second, and the node waits for all its tasks before it stops.

## The fix

The read runs apart from the task. Once the node is stopping, it waits half a second for a read that is under way, and as long for the last one. The same node then stopped in 1.5 s, where a sound one takes about 0.6 s.

## The tests

`TestALoneNodeStopsThoughItsPeersFileHangs` in `internal/server` fails without the fix.

## What it cost

A restored process whose folder for state hangs as it stops does not learn that it was restored, just as if it had been killed.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and pass 30 times under the race detector on crowded cores. A read that hangs also stops the loop that made it, so such reads do not pile up.
A node that has peers writes to that folder, and one that starts reads it. Both did so before, and were not tried with a folder that hangs.
