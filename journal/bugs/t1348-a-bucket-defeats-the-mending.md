# T1348: with a bucket, a restore after a recovery may leave records wrong

Area: Joining, replacing and recovering

## What went wrong

With a bucket, records from after a backup's last can stay wrong after a recovery and its restore, though nothing was deleted or edited. The restore names the metric, and exits with 3. Delete that time of the metric, and run `rules replay --record`.

## How it showed

An outside test of the operator's tools found it. The survivor was 45 seconds behind, and the backup had every raw point. The four records after the backup's last stayed at 62 to 115, for 120. Without a bucket they were mended.

## The cause

The records' partition had sealed later than one of their input's. So the recovery took right records from the bucket whose input was lost. The survey of [T233](t233-records-of-lost-time.md) cannot reproduce those, and distrusts their whole series.

## What was considered

By reading only. A record that the rule gives again once the points are back need not count against its series. That takes a second pass over all of a metric's stretches before the first is changed. It also widens what a restore may delete, which has destroyed right records four times. It was not built without an outside test to follow.

## What fixed it

[Rules owe the lost time](../rules-owe-the-lost-time.md). The survey is gone, with the marked test that called it. `TestRulesRecordTheLostTimeOfAResetOnceTheBucketIsRestored` plays a recovery with a bucket.
