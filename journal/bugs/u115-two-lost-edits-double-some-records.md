# U115: two lost edits of a group doubled some records

Area: Joining, replacing and recovering

## How it showed

`TestEachOfTwoLostEditsCounts` edits a label twice while the survivor is down, and restores a backup. Between the edits, the metric had the restored series and that of the text from before both. An edit that was taken back counted as two.

## The cause

A backup has only a group's latest text, so [the owed windows](../rules-owe-the-lost-time.md) before that edit were evaluated by the survivor's.

## What fixed it

A catalog forgets a text only once its windows have been evaluated. So where a backup lacks the text, it has the records. A restore now tells the group the time of its last lost edit, or that of the backup if the group had been deleted, and its recording rules pass over the windows before that.
The first window afterwards ends the series that the backup left open.

We first meant to keep the times of each group's edits in the catalog. That needs a bound, and the backups of earlier releases have none.

The price is paid after a single lost edit too, since nothing shows that it was the only one. If the restored source lacks records from before that edit, as a bucket does for what was not sealed, they stay missing. They are part of the loss that the operator accepts.

`TestRecordsThatARestoreBringsAreNotMadeAgainByAnotherText` plays it on fake time.
