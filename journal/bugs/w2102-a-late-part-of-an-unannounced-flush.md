# W2102: without the catalog, a late part of an unannounced flush doubles a sum

Area: Queries, the UI and the commands

It is what [W600](w600-a-flush-before-its-announcement.md) has left, and was found by reading.

## How it showed

A Datadog Agent that flushes new tags in several requests before announcing them can double a sum until its next flush, if the first request reaches a node that is cut off from the catalog and a later one reaches a node that is not. The same can happen if an upgrade is finalized between the two, or during either state if a proxy removes the Agent's headers.

## The cause

The request with the Agent's own series cannot note the renaming in the catalog, so the requests that come after it do not look for the series that they end.

## The first fixes

| Case | Fix | Test |
|---|---|---|
| The catalog is full | The renaming is noted in one entry for any host, which needs no room. For ten minutes the requests of all the tenant's hosts may then look | `TestARenamingIsNotedThoughItsHostFindsNoRoom`, of the catalog alone |
| The later request's node lacks the catalog too, as every node does without a majority | That node knows that it may have missed a note, so an Agent's request looks without one | `TestALatePartOfAnUnannouncedFlushDoublesNoSumWithoutTheCatalog` |

A request looks only if all its series of a host share a tag that is no stamp, and gets 503 if that read fails. Only an Agent's requests do so without a note, as told by their headers. A program that tags all its series alike would otherwise make a read for each write throughout an upgrade. A healthy cluster reads no more than before. The cost during an upgrade or an outage was not measured.

Our first test without the catalog got only 503, before the fix too. Its renamed series were the tenant's first with two values for a key, and such a request waits for the catalog.

## The last fix

A node that has the catalog cannot know that another lacked it. So a request of the first renamed flush gets 503 from a node that cannot note the renaming, once it is stored and has ended what it finds. The Agent's retry ends what the rest of the flush has renamed meanwhile. Until that retry the sum can be too high, but the refusal holds the tenant's alerts.

We had turned that down, because an Agent could not write at all without a majority of the catalog. Only that one flush is refused, and its points are stored. `TestALatePartOfAnUnannouncedFlushDoublesNoSumThoughOnlyItsNodeHasTheCatalog` in `test/cluster` shows it.
