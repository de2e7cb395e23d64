# U114: a group that was saved again doubled the lost time

Area: Joining, replacing and recovering

## How it showed

An edit in the lost time gave a recorded metric another label. After the recovery, and before the restore, the group was saved again, as any deployment does that applies its rule files. The lost time then had the restored series and that of the text from before, in a complete answer.

## The cause

A restore could date a lost edit only by making it the group's present text.

## What fixed it

It now puts the edit among the superseded revisions, and the present text stays. `TestALostEditCountsThoughTheGroupHasBeenSavedAgain` plays it with the same text and with another.
