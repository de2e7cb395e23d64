# D62: after a rollback, a doubt in the list kept deleted points in the bucket

Area: Storage, backups and imports

The first fix of [D59](d59-a-block-in-doubt.md) caused this, and a second reader found it. It was never released.

## How it showed

A leader that cannot read `latest` takes a new ID before the upgrade is finalized, and the cluster is rolled back. A leader of the last release then deletes nothing of any earlier ID, so deleted points stay in the bucket, which breaks promise D7.
This was played in one process, with the list read as that release reads it. Three runs on real nodes did not get as far as the new ID, so it has not been seen there.

## The cause

The doubt was written at every cluster version, as a predecessor whose version was one too low and a second one with the ID 0. Older releases could decode that, but took the old ID's last saved list for another log's.
By reading, the first builds of cluster version 4 also drop the second entry, after which no release would collect those objects. It was a new format without a cluster version, which [the rules](../../CONTRIBUTING.md#changing-a-format) forbid.

## The fix

The doubt and its serial number are fields of their own, written from cluster version 7. Before that the list has an ordinary predecessor, and only the leader that took the new ID remembers the doubt.

## The tests

`TestALeaderOfTheLastReleaseCollectsDeletedPointsAfterADoubt` in `internal/shard` fails without the fix.
Twice, three real nodes ran the last release, and two were upgraded. Their `latest` was overwritten with junk until a partition had a new ID. All went back to the last release, and some series were deleted. Every node gave the right points before and after the rollback, and the deleted ones left the bucket in about two minutes.

## What it cost

Before cluster version 7, another leader can again delete the block in doubt (D59), and nothing is salvaged after a doubt ([D60](d60-no-salvage-after-a-new-id.md)). The last release does no better. Both take a recovery, a lagging listing and an unreadable `latest` at once.

## How it was attacked

A second reader broke it in four ways, and tests failed for each: with the doubt written at version 6, with the leader not remembering it, and with either field not encoded. They ran no real nodes and no older program.
The rest was only read, and showed nothing new. `doubtedID` is set and read under the lock of compactions. `Doubting` changes a copy that is never encoded, and can only keep more objects.
A leader remembers one doubt, but comes to a second only after another leader has changed the ID. A doubt from before version 7 is not recorded when the upgrade is finalized. Both are within what is open of D59.
