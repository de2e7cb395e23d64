# L59: a node that began alone discarded its own writes if its clock was set back

Area: Joining, replacing and recovering

## How it showed

[The list of exceptions](../exceptions-for-the-rest.md) had it as X19. A single node grew into a cluster. Its machine was later restored from before that, with a clock that went on from the snapshot, while the others were down. It acknowledged some writes, as in [L12](l12-a-node-that-began-alone.md), and restarted. When the others returned it logged that its disk had nothing that the cluster lacked, and discarded it.

## The cause

The node noted when it began to take writes alone, and compared that with the time at which the cluster had grown. A note from before the growth was taken to be of writes that the cluster had.

## The fix

No times are compared. Before the first write of each run, a node that is alone also puts its note into the catalog, which the cluster inherits as it grows. A disk is discarded only if its real cluster's catalog has that very note, or the disk has none. Whatever else goes wrong, the disk is kept.

## The tests

`TestAFirstNodeWhoseClockWasSetBackKeepsItsWrites` in `test/cluster` has real processes. It sets the note back, and not the machine's clock. It was seen to fail without the fix, and passes. `TestAFirstNodeThatIsReachedLateRejoinsIfItTookNoWrites` passes unchanged, and rejects keeping every disk.
`TestWhatDisplacesANodeThatIsAlone` used to require that a note from before the growth is discarded. It now tries forty notes against each catalog.

## What it cost

- A single node's first write after each start waits for one change of the catalog, and for 2 s at most.
- The catalog has a new field and a new change, from cluster version 5. It keeps the last 256 notes.
- An old disk whose last writes were before that version, or over 256 runs before the growth, is now kept although the cluster has its writes. The operator must move it away, as the log says.

## What failed first

The first idea was to record only the note that the node had when it grew. By reading, that would keep every disk from before an ordinary restart.

## What is left

A machine that is restored with its memory goes on in the run that it was saved in, under a note that the cluster knows. It keeps its disk if it is reached in that run. If it restarted first, the writes of that run were discarded. [That has been fixed since](l12-a-node-that-began-alone.md#the-writes-of-a-machine-that-was-restored-with-its-memory).

## How it was attacked

A second reader undid the fix and saw its test fail. With real processes, a single node came back after a kill, a stop, a renamed folder and a copied one, also with `--replicas 1`. One node grew into three, and all three returned from a kill. That was also so with a folder of release 0.1.0, and at cluster version 4. Nothing new was found.
The changed test has [its own verdict](../changed-fault-tests.md#what-displaces-a-node-that-is-alone).
