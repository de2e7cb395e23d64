# P34: a list of rules is marked incomplete if the catalog is silent for over a second

**This bug is open.**

## How it showed

In [the story](promise-check-at-version-5.md) `storm` with seed 530302, a node that had been restarted in a split came back. A second later, every write and every request that needed the catalog stood still at all three nodes for 1.1 s, while queries were answered in milliseconds.
One `/api/v1/rules` at a sound node gave up after 1.004 s, and was marked. The next, a fifth of a second later, was not. Nothing was wrong or short, but one failed node should never make an answer incomplete.

## The cause

`groups` in `internal/api/rulesapi` gives the catalog one second, which is less than an election can take. [P22](bug-p22-an-election-refused-writes.md) met the same silence after a split, and mended this for writes and settings, but not for these lists.

We did not establish why the logs stood still just then. A change of leaders would explain it, but the nodes logged none. About a seventh of the cores' time was idle.

## The fix that is left to try

Have the list use `Catalog.ConfirmPatiently`, as the settings do. In the first 8 s of a real outage it would then wait that long for its marked answer. The fault tests list rules during outages, and there was no time left to run them with that change, so it was not built.

## The test

`TestAnElectionInTheCatalogMarksNoListOfRules` in `test/cluster` cuts a node off from the catalog for two seconds, and is marked as expected to fail.

## How it was attacked

There is no fix to attack.
