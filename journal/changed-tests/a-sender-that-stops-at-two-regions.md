# The sender in the test of two regions stopped

`TestTwoRegionsEndAsOneThatNeverFails` waits until the standby gives a complete answer for the time of the last write. Seed 1 waited in vain in one run of CI, and in 2 of 3 runs on a crowded machine.

**The test was wrong.** It writes five hosts' samples from one address, and wrote nothing while it waited. After 20 s of writing, such a sender is a source, and its silence [is awaited](../../docs/watermark.md#sources-and-hosts) for two hours. Both runs that hung showed it: the first cluster's watermark was held by `source_silent`, short of the last write, and the standby had copied that watermark. It [marks what is beyond](../../docs/regions.md#what-a-standby-answers), as it must. One node without a standby gave the same: its watermark stood 2.2 s before its last sample.

On a quiet machine the first turn takes under 20 s, or the watermark passes the write before the source is overdue.

Our first guess was the recovery of the standby, which comes just before. It only makes the turn longer.

Seeds 9 and 10, which CI does not play, then hung now and then for a second reason. A cluster had yielded, lost two nodes in a recovery, and was promoted again. Its watermark was held for the silent source that is a lost node's address, where nothing can write any more. That wait [lasts ten minutes](../../docs/watermark.md#how-long-silent-senders-are-awaited), and the test waits three. Seed 0 has such a history too. We first had the test's load balancer show itself by the usual headers, and seed 10 hung in 2 runs of 2. By reading, its `X-Forwarded-Host` was a loopback address, which stands for the node. Keeping the senders on the nodes' own addresses is the harder case anyway.

| Before | Now |
|---|---|
| Nothing is written during that wait | After each marked answer, one sample of a metric that no comparison selects |
| Nobody releases a source | After a marked answer, the address of a node that is lost for good is released, and no other |
| The control's answer was asked for once, and taken even if marked | It must be complete |
| The setup asked for its token once | It asks again after a 503 |

The seeds, the histories, the time limit and the comparisons are the same. The first complete answer must still equal the control's, and the standby must have caught up before any such sample is sent.

`TestATakeoverKeepsTheDeletionOfADashboard` and `TestATenantThatIsNewerThanABackupIsMarkedAfterItsRestore` have lost their marks, and check more.

## The second reader's verdict

As strict about what is promised, by reading. A complete answer that differs from the control's still fails at once, and the control's must now be complete itself. The workload is easier, since the test no longer shows that answers become complete with no further write and no release, but both waits are documented. The release goes to any awaited node that is not running, so it would also hide a wait for such a node that never ends. The two tests that lost their marks keep their old demands.
