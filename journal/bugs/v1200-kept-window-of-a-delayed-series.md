# V1200: a rule's long window stopped following a series whose points come late

Area: Queries, the UI and the commands

## How it showed

A second reader found it in the code of [kept windows](../rules-that-keep-their-windows.md), which no release has had.

An outline is not added to if its series has left memory and ended before the window did. But a live series was taken for one that had left, whenever a block's index gave it too.
Those are searched once the window holds any series of the tenant that ended long ago, as a window of several hours does wherever pods come and go. A series whose points came in order, but after their window had been evaluated, then got no more of them.
Its `rate` or `count_over_time` was wrong for as long as it stayed behind, and nothing said so.

The seeded test missed it twice over. It had no series that is always late. And a series stays in memory for 75 minutes after its end, so its windows of an hour at most hardly ever held one that had left.

## The fix

A series that is found in both places counts as in memory.

## The test

`TestAKeptWindowFollowsADelayedSeriesThatIsAlsoFoundInABlock`, in `internal/shard`. The new seeded `TestAKeptWindowOfHoursOutlivesItsSeries` fails without the fix in each of its three histories, and passed 150 with it.
