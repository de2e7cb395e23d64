# U115: two lost edits of a group can double some records

Area: Joining, replacing and recovering

Harm: Wrong answers

**This bug is open.**

## Known issue

If a recovery loses two or more edits of one rule group, a recorded metric can count twice between the first and the last. That needs an edit which changes its series' labels. Delete the series of the older labels for that time.

## How it showed

`TestEachOfTwoLostEditsCounts` edits a label twice while the survivor is down, and restores a backup. Between the edits, the metric has the restored series and that of the text from before both.

## The cause

A backup has only a group's latest text, so [the owed windows](../rules-owe-the-lost-time.md) before that edit are evaluated by the survivor's. An edit that is taken back counts as two.

## What might fix it

The catalog could keep, with each group, the times of its latest edits. The owed windows whose text is gone would then be left to the restored records. That was not tried.
