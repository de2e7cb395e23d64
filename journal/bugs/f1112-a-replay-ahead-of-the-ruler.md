# F1112: a replay recorded windows whose data had yet to come

Area: Rules and the pager

It was found by reading, and was in no release.

The ruler waits longer than the watermark for a group with a `query_offset`, or with a negative `offset`. A replay ran up to the watermark, unless `--record` found that the group had had a live window.
So it stored values that were computed from missing points, and showed alerts that would never have fired.

Both now take the wait from `Group.Wait`. The test is `TestAReplayRecordsNoWindowThatTheRulerWouldStillWaitWith`.
