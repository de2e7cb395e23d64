# P3: after an old disk, replicas differed for good

Area: Joining, replacing and recovering

## How it showed

One node lagged. The other two acknowledged writes, and one of them then returned with an old disk while the other was down. The old disk and the lagging node went on together. When the third node came back all three were `up`, but complete answers differed from node to node, and later points came back under other series.

## The cause

After 1.5 s a starting node took the word of any majority that its disk was not old. The lagging node had left before the disk was saved, so its word was worth nothing. The two then committed a second branch, often in the same terms as the first, and Raft takes entries of equal index and term for equal. Nothing compared the branches afterwards.

## The fix

There are four parts.

1. **A starting node needs a witness** (`core/witness.go`): a peer that heard it to within two seconds of the furthest that any peer did. Without one it waits for the silent voters.
2. **A copied folder waits** for them in any case. `node/original` holds its own time of birth, which no copy of the file keeps.
3. **A fork halts** (`core/fork.go`). A replica that goes on while the voters who could know better are silent first leaps a random number of terms, so that two branches cannot share one. A replica whose leader contradicts a committed entry halts, and keeps its disk.
4. **A snapshot hides no fork.** Its manifest lists where the last 1,024 terms began, and the receiver compares that with its own last committed entry. Since branches differ in their terms, this does the work of a running hash, and costs nothing for each entry.

A node that waits says so in its log, in `/-/ready`, in `tidemark status` and with `TidemarkDiskUnconfirmed`. It stops waiting for a node at whose address it finds an empty one.

Making every start wait would prevent all of this, but an old disk looks like a reboot, so a live majority would stay down after ordinary crashes. What is left is [L19](l19-volume-saved-as-a-node-left.md).

## The tests

In `internal/multiraft`, `TestAnOldDiskDoesNotForkTheLogUnnoticed`, `TestAVolumeSavedWhileANodeWasAwayLosesNothing` and `TestASnapshotDoesNotHideAFork` were seen to fail without the fix. `TestALiveMajorityGoesOnAfterPowerCuts` and `TestPlainCrashesNeedNoOperator` reject waiting too often.
`test/cluster/old_disk_test.go` has the same on real processes. Its `TestACopiedFolderLosesNothing` is the case that first showed the bug, and passes.

## What it cost

- **Availability.** If one node was out of touch with a second for over two seconds while the third was not, and the second and third then both stop, the second waits for the third. So after three nodes were stopped some seconds apart, the last two must both return. A folder that is moved while another node is dead waits too. `recover --lost` ends either wait.
- A restart while a voter is dead costs one more election.
- **Speed.** An idle node syncs its log about twice a second. Each batch of messages is 9 to 17 bytes longer. Neither was measured.
- **Formats.** The list of terms is written from cluster version 3. Release 0.1.0 ignores the rest.

## What failed first

Rebuilding a replica whenever a stale disk is found was the first idea, but one more restart hides the stale disk. Making every start wait was tried, and failed a test of stragglers and 10 of 27 seeds of the simulation. Without the leap, the six variants with equal terms stayed spliced.

## How it was attacked

The tests roll back with three and five replicas, idle and loaded, with the lagging node off, cut off or deaf, and with further restarts. 500 seeds of the log's simulation pass, and so do 125 of its new story `TestOldDisksBesideALaggingNode`. So does a new mix of the fault test, with `hidden-relapse`. A virtual machine that is restored with its memory never starts, and was not tried.

A second reader reran the first cases, and killed and restarted nodes beside a dead one in five mixes of this program with the one from before the fix, with a rollback of one node. None waited. An empty node at the awaited address let an old copy go on, which is [L26](l26-an-empty-node-ends-a-copys-wait.md). The runbook's cure for a fork worked for the third node's side. For the other it failed, since the restored node had put its disk aside and could not report, and the runbook now says to name it as lost.
