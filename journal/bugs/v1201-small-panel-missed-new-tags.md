# V1201: a small panel could miss a host's new tags

Area: Queries, the UI and the commands

## How it showed

A second reader found it in the code that [reads ahead](../one-round-trip.md), which no release has had.

A query learns from its probe that its node's catalog lacks a tenant's new keys of tags, or the mark of a loss. One that reads ahead has taken those before the probe ends, so it must then start again.
It compared the probe with the catalog as that was at the end. If the catalog had caught up during the round trip, which is just when it would, the query kept its old keys.
`sum(up{env="prod"})` was then empty and unmarked, though the announcement of that tag had been acknowledged.

## The fix

It compares with the version that the catalog had when the probe left.

## The test

`TestASmallPanelHearsOfNewTagsThatItsOwnNodeLearnsOfMeanwhile`, in `internal/query`. The fake catalog's version now counts keys of tags, as the real one does.
