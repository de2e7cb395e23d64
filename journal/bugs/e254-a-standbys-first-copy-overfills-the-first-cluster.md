# E254: a standby's first copy takes the first cluster's node far past `--memory`

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (memory past the limit, on the cluster that is in service)
- **Takes:** plain use: `tidemark follow`, and a tenant whose pods come and go
- **Promise:** "No tenant can take a node over its `--memory`" (L6). "The first cluster never waits for a standby" (docs/regions.md).

A tenant's last three days hold three million series that have ended. They are in blocks, and the node, with `--memory 256MiB`, holds 17 to 174 MiB. A large standby begins to follow it. The first cluster's node goes to 542 and 596 MiB while the copy lasts.

That is about 175 bytes for every series that the partition has had in the whole retention, however few are active. A tenant stays on one partition until it has millions of *active* series. So, by estimate, 50 million series in 15 days would take 8 GiB. Up to 16 such readings may run on a node at once.

The script loads the history with more memory, only to save time, and restarts the node.

## The cause

A heap profile showed it: 99% of 486 MB was under `Source.readSelection` in `internal/regions/replicas.go`. It selects all of a tenant's series for all time in one `Store.Select`, with no `Room`, `Reserve` or `MaxSeries`, and holds the set until the last page has been fetched.

## The fix

A reading selects a slice of the series at a time, by the hash of their IDs, and takes its memory from the node's budget for queries. See [Copying beside the rounds](../copying-beside-the-rounds.md).

## The tests

`TestSlicesHaveEverySeriesOnceAndFitTheirRoom` and `TestATenantThatDoesNotFitHoldsUpNoOtherAtAStandby`. No test in CI measures the process's memory.
