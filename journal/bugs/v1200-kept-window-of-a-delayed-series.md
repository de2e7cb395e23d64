# V1200: a rule's long window stopped following a series whose points come late

Area: Queries, the UI and the commands

## How it showed

A second reader found it in the code of [kept windows](../rules-that-keep-their-windows.md), which no release has had.

An outline is not added to if its series has left memory and ended before the window did. But a live series was taken for one that had left, whenever a block's index gave it too.
Those are searched once the window holds any series of the tenant that ended long ago, as a window of days does wherever pods come and go. A series whose points came in order, but after their window had been evaluated, then got no more of them.
Its `rate` or `count_over_time` was wrong for as long as it stayed behind, and nothing said so.

The seeded test missed it twice over. It has no series that is always late, and its two and a half hours leave none that only a block lists.

## The fix

A series that is found in both places counts as in memory. The seeded test now has a late series, though it alone still does not show this.

## The test

`TestAKeptWindowFollowsADelayedSeriesThatIsAlsoFoundInABlock`, in `internal/shard`.
