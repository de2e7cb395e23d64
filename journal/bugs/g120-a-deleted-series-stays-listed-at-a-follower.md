# G120: a series that is deleted with no range stays in a follower's listings

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (deleted labels in complete answers, and on disk)
- **Takes:** plain use, with no fault and default timing: an import, and then two deletions, each with a backup before it
- **Promise:** "A series deleted with no range leaves listings" (D3). "To remove a series' labels for certain, give no range" (docs/deleting.md).
- **Shown:** 3 of 3 runs. The control, without the backups: 0 of 1.

Three nodes. A tenant imports `logins{email=...}` of yesterday for ann, bob and cy. An operator takes a backup, deletes ann, takes a backup, and deletes bob. Both deletions get 204.

`/api/v1/series` and `/api/v1/label/email/values` then still name `bob@example.com`, as complete, whenever a follower serves them. The leader does not name him, so the answer changes with the node. His samples are gone. It hit 2 of 24 tenants: those whose backup was taken from the leader, and whose listings a follower served.

## The cause

Replicas take their snapshots at different times, so they differ in which forgotten series they have in memory. The leader alone found the series to empty, in its memory and its index files. One that was two snapshots ahead had the series only in a block, and did not name it. Its followers kept the record, and then wrote it to an index file that the tombstone does not cover.

That search also applied the retention, so a series that had expired was listed again once the retention was raised.

## The fix

As a replica applies a deletion, it notes the forgotten series that the leader has not named and that the deletion's range spans. The first search of the tenant, or the next snapshot, matches those and empties them (`internal/shard/unmatched.go`). No search for a deletion applies the retention.

Matching while the log is applied would let one tenant's pattern stall all partitions of a node. Having the leader search its blocks would make deletions need the bucket, and put every series of the history into the entry.

Each replica now runs a deletion's selectors over its memory once, if the tenant has such series.

## The test

`TestAReplicaEmptiesTheForgottenSeriesThatItsLeaderHasNotNamed` and `TestADeletedSeriesThatHadExpiredIsNotListedOnceTheRetentionIsRaised` in `internal/shard`.
