# E438: one paused node briefly marks reads that name a tenant without samples

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (an incomplete answer, or 503, while all majorities are alive)
- **Takes:** an ordinary fault
- **Promise:** Of `complete`: "One failed, paused or lagging node never changes that", and "A tenant that does not exist gives an empty answer, and no error" (docs/querying.md).
- **Shown:** 3 of 3 runs, with one failed query in each. The control, in which both tenants exist: 0 of 1.

A dashboard reads `shop|staging`, and `staging` has not written yet. Each of three nodes is paused in turn. For one of them, the query that begins then at a healthy node ends 0.7 s later with "incomplete: the catalog cannot be reached". With `partial_response=false` that is a 503. The next query is complete.

A run of the storage checker met the same for a single tenant that had just been deleted.

## The cause

`lookUp` in internal/query/engine.go calls `Catalog.Sync` for a name that it does not know, and gives it `syncTimeout`. That needs the catalog's leader, and an election takes longer. Fairly sure: it was not checked that the paused node was that leader.

## The same mistake elsewhere

By reading, a node that has yet to learn of a tenant which was just created does the same, and so does `read.scan` after a resharding. Ask a majority of the catalog's replicas, as reads of partitions do, or wait out one election.

## The fix

A read of a tenant that its node does not know now waits out an election, as the rules' API already did. It still gives up within a second once the catalog is known to have no majority. The first such read of a real outage can take up to six seconds.

We first did the same after a resharding, and `TestAReshardingThatLosesTheCatalogHalfwayStopsNoWrite` failed. That read asks the partitions and not the catalog, so it never had the bug.

## The test

`TestAnElectionOfTheCatalogMarksNoAnswer` in `internal/query`.
