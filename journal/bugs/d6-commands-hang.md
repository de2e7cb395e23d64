# D6: one frozen node hung every backup, and one stalled answer hung a restore

Area: Storage, backups and imports

## How it showed

With one node of three frozen, a backup was still waiting after seven minutes. So were both kinds of restore, after one S3 answer stopped halfway.

## The cause

No request of these commands had a deadline.

## The fix

Every answer goes through `client.UnlessStalled`, which gives up after a minute in which nothing arrived. A read of the store is then taken up at the same offset, and fails after three requests that brought nothing. An upload or a listing gets five minutes without progress. A backup asks last the nodes that are down or have just failed, so a frozen node costs one minute at most, and not one for each partition.

## The tests

`TestACommandEndsThoughOneAnswerStalls` and `TestABackupEndsThoughOneNodeIsFrozen` are the first cases, on real processes. They fail with the program from before the fix. Both now demand success within three minutes. So does `TestABackupEndsThoughANodeFreezesWhileItRuns`, which fails likewise.

## What it cost

A node that takes over a minute to begin an archive is passed over, and a backup fails if all of a partition's replicas do so for minutes.

## What failed first

Nothing.

## How it was attacked

The first test of a frozen node no longer reached the deadline, since that node is known to be down and is never asked. The third test freezes it after the backup has been told that it is up. A stalled upload was not tried, and a hung folder cannot be helped.

A second reader ran the first cases again as they were written, and they passed. A proxy then never answered the first upload of a backup, which succeeded after a minute.
