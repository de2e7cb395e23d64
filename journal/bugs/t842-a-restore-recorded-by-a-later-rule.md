# T842: a restore recorded the past by a rule's later text

Area: Joining, replacing and recovering

## How it showed

An outside test of the fix of [T233](t233-records-of-lost-time.md) found it. No release had it.

After a recovery, a rule recorded right points `by (site)`. The team took that clause out, and the operator restored. Both sites' series lost their points, and a series without `site` had points from before its rule existed. The restore exited with 0.

## The cause

*A restore keeps the points that are there.* The restore deleted by the metric's name, and replayed the rules as they were by then.

## The fix

Commit 27a33830 is undone. [The second fix](t233-records-of-lost-time.md#the-second-fix) of T233 says how it avoids this.

## The test

The code of the cause is gone. `TestARestoreKeepsWhatRulesRecordedAndTheManualsStepsMendIt` asserts that every point of a group that was edited after a recovery outlasts two restores. T233's page names the other tests.
