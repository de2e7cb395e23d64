# T1106: undoing a recorder's move to a slow group made `absent` page

Area: Rules and the pager

An outside test of the fixes to the rules found it, on real processes. By reading, the fix of [T311](t311-a-new-group-skipped-all-its-rules.md) (0f30a0a8) caused it, and no release had it.

## How it showed

`j` was recorded every 2 s, and another group alerted on `absent(j)`. At 20 s the rule moved to a group with an interval of 90 s. At 40 s it was moved back, or that group was made fast. The alert fired for the windows from 26 s to 41 s, in 23 of 30 tenants.

## The cause

The slow revision never has a window, so `j` is marked stale at 21 s. Its readers are passed over while the new recorder has not begun, but only if the series was there just before that group's last change. The windows from 26 s on know of the second edit, before which `j` was already absent.

## The fix

Readers are also passed over if the whole metric is absent, and had a point in the five minutes before that change. 1a1dfa2e passed them over whenever the whole metric was absent. So a real absence that begins just before a move waits for the new group's first window, as it did there.

With that alone, 5 of 75 undone moves still paged on real processes, and none of 180 in simulated time. By reading, the reader can follow the recorder's group so closely that the rule state has not got the rule back yet, and so does not say that it is new. `past` now always asks the catalog's revisions too. After that none of 60 paged. No Go test shows that race.

As in 1a1dfa2e, `j` has no points between the edits, and its readers wait for up to the slow interval although the move is undone. By reading, in both builds the alert still fires if another rule keeps other series of the metric going.

## The test

`TestASecondEditDuringAMoveToASlowGroupPagesOnlyForARealAbsence` in `internal/ruler`.
