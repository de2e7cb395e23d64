# A33: a cluster that starts with its clocks ahead finds no data, and pages

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

A whole cluster that starts with its clocks ahead pages for tenants whose senders write less often than once in a retry horizon. It also does if half of a tenant's senders share those clocks, or if the cluster is new. Queries that name no time are marked only once senders have trailed by over four minutes for 30 s. A long hold after a correction skips windows.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable after a restart, where the log and the senders' stamps contradict it. No fix for a new cluster.

## What was fixed

In simulated time, a sender that wrote once a minute saw the watermark leap an hour past it as soon as the restart's freeze ended. Its requests passed for those of a slow clock, which hold nothing.

But the logs show the leap, and after a true stop senders catch up with it. So after a leap each intake follows its senders (`heartbeat/trailing.go`), until one that was behind has caught up, or none has been behind for ten minutes. While most of a tenant's senders trail by no more than the leap, its watermark goes by their time. Rules then see whole windows, and true pages come. Once most senders have kept pace at over four minutes' distance for 30 s, a query that names no time is marked.

Holding the tenant outright would have lost the true pages for as long as the clocks stayed wrong. Taking the senders' time for the cluster's would let one slow sender set it back after a true stop.

The tests are `TestTheWatermarkFollowsTheSendersOfAClusterThatStartsAhead`, and `TestABacklogAfterATrueStopPutsTheDateInNoDoubt` for the other side.

After a true stop, an intake that sees part of a backlog and nothing more of its senders holds their tenant for up to one more retry horizon. A tenant whose senders are always slow, by less than the stop, is evaluated by their time. If they are most of the cluster's, and over four minutes slow, queries that name no time stay marked. A first draft marked them for a lag of 45 s, which one sender that batches would have met after any stop.

## Two histories

A cluster starts with a date an hour after its logs', and hears no sender for a retry horizon. In the first history it was off for that hour, and its sender is dead, which must page. In the second its clocks are wrong, and its sender writes every four minutes. A longer wait only moves the line. A new cluster has no logs, and so no leap by which to tell right senders from slow ones.
`TestAClusterThatStartsAheadWaitsForASenderThatWritesSeldom` is the marked test. These have yet to have a second reader, and do not cover the skipped windows, on which nothing was tried.
