# G120: a series that is deleted with no range stays in a follower's listings

Area: Storage, backups and imports

Harm: Wrong answers

Cause: Series that have ended

**This bug is open.**

## Known issue

A series that is deleted with no range stays in a follower's listings. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (deleted labels in complete answers, and on disk)
- **Takes:** plain use, with no fault and default timing: an import, and then two deletions, each with a backup before it
- **Promise:** "A series deleted with no range leaves listings" (D3). "To remove a series' labels for certain, give no range" (docs/deleting.md).
- **Shown:** 3 of 3 runs. The control, without the backups: 0 of 1.

Three nodes. A tenant imports `logins{email=...}` of yesterday for ann, bob and cy. An operator takes a backup, deletes ann, takes a backup, and deletes bob. Both deletions get 204.

`/api/v1/series` and `/api/v1/label/email/values` then still name `bob@example.com`, as complete, whenever a follower serves them. The leader does not name him, so the answer changes with the node. His samples are gone. It hit 2 of 24 tenants: those whose backup was taken from the leader, and whose listings a follower served.

## The cause

Sure. Replicas take their snapshots at different times, so they differ in which forgotten series they have in memory. `Shard.Prepare` (shard/tombstone.go) finds the serials to empty on the leader alone, in its memory and its index files, `withoutBlocks`. A leader that is two snapshots ahead has evicted the series, and then dropped that index file (`dropSealedFiles`: it is sealed and not recent, or it `namesPurged`). So bob is not in `d.Serials`, and the followers keep his record with its lifetime.

Listings apply tombstones only to indexes on disk (`findIn`), and never to memory (`searchMemory`, `keepAlive`). The follower's next snapshot writes the record to an index file of a later period, which the tombstone does not concern. So the purge does not end it either.

Backups only make the two snapshots come on cue. Those for memory during an import, or for refilling a node, would do too.

## The same mistake elsewhere

`findSerials` also applies the retention's cutoff. **Run on one node**: write a sample of three days ago, lower `retention_days` to 1, delete the series with no range, and raise it again. The series is listed, as complete, with no samples.

Have each replica match its own forgotten series against the tombstone, at the latest as it evicts them and in listings. Or let the leader search its blocks too, without a cutoff.
