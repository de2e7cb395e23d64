# L94: a former cluster's volume kept every later one from starting afresh

Area: Joining, replacing and recovering

## How it showed

By reading the fix of [L45](l45-containers-take-each-other-for-emptied.md), and then in a unit test. A cluster once ran on one machine, on a volume that has been unmounted since. Any later cluster at those addresses could then no longer start afresh with fewer nodes after all its folders had been deleted, which is [L37](l37-a-fresh-start-waits-for-ever.md) again. Deleting the file that the log names helped only until the next time. No release had this.

## The cause

Nothing deletes a peers file. A node read all those of a peer's address, and one whose volume was not mounted meant that the peer was not emptied, whichever cluster it named.

## The fix

Such a file of another cluster is passed over. It proves nothing either way.

## The tests

`TestAFormerClustersVolumeDoesNotKeepAPeerFromCountingAsEmptied` in `internal/server/datadir` fails without the fix. The case was not run on real processes.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

By reading, a file that is passed over never makes a peer count as emptied, and one of the node's own cluster with an unmounted volume still keeps it waiting. On real processes, a node started afresh at the addresses of an emptied cluster of three. No volume was unmounted for that.
