# The sender in the test of two regions stopped

`TestTwoRegionsEndAsOneThatNeverFails` waits until the standby gives a complete answer for the time of the last write. Seed 1 waited in vain in one run of CI, and in 2 of 3 runs on a crowded machine.

**The test was wrong.** It writes five hosts' samples from one address, and wrote nothing while it waited. After 20 s of writing, such a sender is a source, and its silence [is awaited](../../docs/watermark.md#sources-and-hosts) for two hours. Both runs that hung showed it: the first cluster's watermark was held by `source_silent`, short of the last write, and the standby had copied that watermark. It [marks what is beyond](../../docs/regions.md#what-a-standby-answers), as it must. One node without a standby gave the same: its watermark stood 2.2 s before its last sample.

On a quiet machine the first turn takes under 20 s, or the watermark passes the write before the source is overdue.

Our first guess was the recovery of the standby, which comes just before. It only makes the turn longer.

| Before | Now |
|---|---|
| Nothing is written during that wait | After each marked answer, one sample of a metric that no comparison selects |
| The control's answer was asked for once, and taken even if marked | It must be complete |
| The setup asked for its token once | It asks again after a 503 |

The seeds, the histories, the time limit and the comparisons are the same. The first complete answer must still equal the control's, and the standby must have caught up before any such sample is sent.

`TestATakeoverKeepsTheDeletionOfADashboard` and `TestATenantThatIsNewerThanABackupIsMarkedAfterItsRestore` have lost their marks, and check more.
