# P22: an election in the catalog refused writes for longer than it lasted

Area: Checking the fixes

## How it showed

In the story `storm` with seed 270102, a node came back from a split, and the catalog answered nobody for 1.2 s. For almost 3 s, the two healthy nodes gave 503 to every write that had a point beyond the tenant's settings,
saying that they could not reach the catalog. One also marked a tenant's settings as stale. Nothing was lost.

## The cause

The fix of [Z9](z9-final-refusals.md) confirms a final refusal with the catalog. It waited half a second for that, which is less than an election takes, and then did not ask again for two seconds, though the catalog was back.

## The fix

A caller whose other course is to refuse or to mark now waits for the catalog as a write waits for a partition. It is brief only once a whole attempt of 8 s has failed, so a real outage does not hold up each request in turn.
The pause after a failure ends as soon as any call gets through.

Queries and pagers keep the short wait, since one stalled node must not slow them. [P23](p23-expired-points-in-an-election.md) is what that costs.

## The tests

`TestAnElectionInTheCatalogRefusesNoWriteAndMarksNoSettings` in `test/cluster` failed on both counts without the fix. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the story.

## What it cost

In the first 8 s of a real outage of the catalog, such a write and `/api/v1/status/tenant` wait for up to that long, where they gave up after half a second.

## What failed first

Nothing.

## How it was attacked

By reading: the wait is bounded by what is left of the write's own time, so its answer still comes within 9 s.

A second reader cut one of three real nodes from the catalog for 25 s. The first write with a point beyond the retention got 503 after 8 s, the next ones after half a second, and the first after the cut got its 400. Other writes were never refused or slowed.
