# A33: a cluster that starts with its clocks ahead finds no data, and pages

Area: Rules and the pager

Harm: False pages

Cause: Wrong clocks

**This bug is open.** It was taken for a limit without a fix, but [there is a way](#a-way-to-fix-it).

## Known issue

A new cluster or tenant whose nodes' clocks are ahead pages for lack of data, since that looks like slow senders. So does a tenant whose senders all stay silent for a retry horizon and their usual pause after the nodes restart so, since that looks like their death in a stop.

## What is fixed, and what is left

[Each source now confirms a leap](../each-source-confirms-a-leap.md). That ends the cases of a seldom sender, of a tenant half of whose senders share the clocks, and of unmarked queries [after the first 30 s](u900-the-first-answers-after-a-leap-are-empty.md). `TestNoClocksOutvoteTheSenders` is the oracle.
That page has the twins of the first two cases that are left. `TestANewClusterThatStartsAheadFollowsItsSenders` is the marked test.
The sections below are from before.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable after a restart, where the log and the senders' stamps contradict it. No fix for a new cluster.

## What was fixed

In simulated time, a sender that wrote once a minute saw the watermark leap an hour past it as soon as the restart's freeze ended. Its requests passed for those of a slow clock, which hold nothing.

But the logs show the leap, and after a true stop senders catch up with it. So after a leap each intake follows its senders (`heartbeat/trailing.go` of 9bd76629), until one that was behind has caught up, or none has been behind for ten minutes. While most of a tenant's senders trail by no more than the leap, its watermark goes by their time. Rules then see whole windows, and true pages come.

Holding the tenant outright would have lost the true pages for as long as the clocks stayed wrong. Taking the senders' time for the cluster's would let one slow sender set it back after a true stop.

The tests are `TestTheWatermarkFollowsTheSendersOfAClusterThatStartsAhead`, and `TestABacklogAfterATrueStopMarksOnlyWindowsWithinTheStop` for the other side.

After a true stop, an intake that sees part of a backlog and nothing more of its senders holds their tenant for up to one more retry horizon. A tenant whose senders are always slow, by less than the stop, is evaluated by their time.

## What was undone

Commit ed9b8002 also marked queries once most senders had trailed by over four minutes for 30 s, and disputed the leap of a majority of clocks. The first marked right answers ([T1222](t1222-a-late-exporter-marks-other-tenants-queries.md)), and the second stopped writes ([T1220](t1220-one-slow-node-shuts-out-two-right-ones.md)). `TestAClusterThatStartsAheadMarksQueriesThatMissItsSenders` is the marked test of what is open again. One sender that leaps with the nodes defeats the rest of the fix ([T1223](t1223-one-agent-ends-the-trial-for-all-tenants.md)).

## Two histories

A cluster starts with a date an hour after its logs', and hears no sender for a retry horizon. In the first history it was off for that hour, and its sender is dead, which must page. In the second its clocks are wrong, and its sender writes every four minutes. A new cluster has no logs, and so no leap by which to tell right senders from slow ones.
`TestAClusterThatStartsAheadWaitsForASenderThatWritesSeldom` is the marked test. The pair holds only if a dead sender must page within a retry horizon, so a further fix is possible. Nothing was tried on the skipped windows.

## The second reader's verdict

An outside test of the fixes to the clocks read the two histories. Agreed only from the end of the retry horizon to the seldom sender's first request, and only if a dead sender must page that soon: the stored points show that it wrote every four minutes, so a wait of one such interval would tell the two apart, and its first request, an hour behind, does so anyway. The new cluster's twin holds (right nodes with slow senders); the pair does not cover the rest of the marked test's 20 minutes, a tenant half of whose senders share the clocks, the unmarked first 30 s, or the skipped windows.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands** for [the twins](../each-source-confirms-a-leap.md#what-cannot-be-told-apart) of a new tenant and of senders that stay silent.

I tried a new tenant's rules going by its senders' time, as after a leap. That is right for fast nodes. But an exporter whose points are always ten minutes old would then have every page ten minutes later, and a rule about that very lag would never fire. For silent senders, any longer wait is that of a dead host's page after a true stop.

The skipped windows had a fix, which is [U1504](u1504-a-hold-after-a-correction-skips-windows.md).

## A way to fix it

An outside review of f5a61808 overturned that verdict. What follows is not built.

Senders that all trail by the same time are late data, whichever clock is wrong. Rules could go by their time, as after a leap, and a notice could say so. Senders that stay silent after a leap could count as a silent source. A sender that is always ten minutes behind would then get its pages ten minutes later, where today it gets false ones. The verdict took a later page for a wrong one, but a fault may cost time.
