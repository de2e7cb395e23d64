# E510: a backlog that was interrupted let the watermark pass what had not come

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open** for a long backoff.

## Known issue

If a sender fails unseen in the middle of a backlog while its source gets through, and waits over half a retry horizon before it tries again, the watermark passes what has not come.

## How it showed

An outside review of f5a61808 found it in the journal and the code. `TestABacklogThatIsInterruptedKeepsTheWatermarkAtItsStart` then showed it with its first seed.

## The cause

The last stored request of a backlog held for 10 s, or for half a retry horizon if even its newest point was late. A sender may back off for a whole horizon.
A cut or a refusal in the middle of a backlog inherited only the last three minutes of the outage, as if the rest were mere suspicion.

## The fix

The hold of an outage's backlog waits half a horizon for the sender's next request. That time does not run while requests with points of that outage fail. If its source falls silent, that wait begins where the outage did (`watermark/backlog_order.go`). It needs cluster version 12.

Two other ways lost on paper:

- **Hold a horizon after every old request.** Each outage would end later by the senders' backoff, also when they catch up at once.
- **Let refusals inherit the whole outage.** Each of them is an outage with a later end, and so renews the hold. A sender that stays a minute behind under throttling would stop the watermark for good.

Our first try still failed after refusals. One refusal stood for the backlog's trouble, which was then dropped, and the next refusal inherited three minutes.

We also kept the backlog's own hold for as long as its source was silent. That was [G365](g365-a-host-that-ends-with-its-backlog-holds-all-aggregates.md).

**A whole horizon for the next request was built, and undone.** It fixed the backoff. But a backlog is followed by one of its series, and if that has ended, nothing shows that the backlog has. Four scenarios of `TestFleets` then caught up too late. A backlog would have to be followed by its sender, which a load balancer hides.

## What it costs

A source that is cut off again and again, and never catches up between, keeps the watermark at its first cut.

## The tests

`TestABacklogIsAwaitedThroughABackoffOfAWholeHorizon` is marked. The test above plays shorter backoffs, cuts and failed tries at random. `TestABacklogEndsSoonAfterItsSenderHasCaughtUp` and `TestOtherSendersFailuresDoNotProlongABacklog` are the other side. No run of real processes has shown the bug or its fix.
