# G254: an edit during a cut marks records that are whole

Area: Late data

## How it showed

`TestRulesGiveWhatPrometheusDoesOnCompleteData` failed in four runs of four at 7c194b7b, with `incomplete: rules recorded r_typed from …`. In three of them we accepted the loss while the test waited, and every record then matched Prometheus's. f5a61808 has no such marks.

## The cause

A look cannot compare the windows from before an edit, since it lacks the former rule. It marked them if a write was later than `confirm_seconds`.

Each partition notes late writes by its own watermark. A trace showed the site's backlog passed in one partition, while another held the tenant 11 s before the backlog's first point. So no window had been evaluated without those points.

## The fix

A node follows its tenants' outlooks, so it knows how far the watermark had come before each late write. It marks nothing for a write whose oldest point is after that, or after the oldest gap that had been confirmed (`ruler/believed.go`).

A recorder may have written ahead of the watermark, without the points of a host that nothing awaited. So a lane now compares the records of a changed or deleted recorder before the old revision gives way, while it still has the rule. That also marks the short records of a rule that is deleted, which nothing did before.

The first try went only by the gaps that had been confirmed. The test still failed, since a gap does age while a source is merely silent.
Keeping former rules in memory for the look was not built: a failover loses them, and the first and last windows of a revision are not known exactly.

A mark is [still made](g304-one-old-sample-marks-right-records.md) without a comparison where the rule is really gone: the points come after the edit and later than `confirm_seconds`, or the partition has had a new leader since they came.

## The tests

`TestRulesGiveWhatPrometheusDoesOnCompleteData` no longer accepts the loss. `TestAnEditDuringACutMarksNoWholeRecords` and `TestAnEditInAHoldMarksOnlyTheRecordsThatWereWrittenAheadWithoutLatePoints` run on fake time.
