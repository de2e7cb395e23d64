# L44: a lone founder went ahead without the members that joined in its absence

Area: Joining, replacing and recovering

## How it showed

A single node grew into a cluster, and more members joined while it was down. It returned with an empty disk, as did every member that it knew, while the later ones were down. It founded a new cluster, which would answer as complete without the old points. This was found by reading the fix of [L37](l37-a-fresh-start-waits-for-ever.md).

## The cause

The founder asked only the members in its own peers file, and they said only that they were empty. Their own peers files named the later members.

## The fix

A peers file has the version of the catalog that it was taken from. A node without a catalog answers a founder with its file's members, and the founder also waits for those of the newest file that it hears of (`bootstrap/forgotten.go`). It does not call an emptied peer on its own machine, so a lone founder reads that one's file instead.

So that no innocent start waits, a file counts only if it is of the same cluster, is the newest, and still names the founder. A member that either node sees to be emptied is left out. Deleting the founder's own file still ends the wait.

If neither the bucket nor any file that is left names the later members, there is no evidence, as in [L20](l20-founders-return-empty.md).

## The tests

`TestALoneFounderWaitsForAMemberThatJoinedInItsAbsence` in `internal/cluster/bootstrap` failed before the fix. Its nodes' files now have versions. Two tests beside it cover rejoining through a later member, and seven starts that must not wait. `TestANeighboursNewerFileNamesTheMembersThatJoinedLater` is in `internal/server/datadir`.

The case was run by hand on four real processes, which no test does. With a folder for state for each node, the founder went ahead without the fix. With the fix it waits, also if they share one, and founds once the fourth has returned empty.

## What it cost

A founder waits for a later member that is gone for good, as it does for one that it knew. The peers file and the reply have a new field each. Earlier releases ignore them, and a node without a catalog has no cluster version to go by.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw its tests fail. Nothing tested that the node reads a neighbour's file, or offers its own, so that reader added `TestAFounderWaitsForTheLaterMembersThatAnEmptiedNeighboursFileNames` in `internal/server`. The run by hand was not repeated.
Three ways were left in which founders ignored evidence of a later member. They are [L53](l53-founders-ignore-what-others-remember.md), which is fixed.
