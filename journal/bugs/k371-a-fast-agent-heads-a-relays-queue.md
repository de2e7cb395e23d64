# K371: a fast agent's batch can stop a relay, whose hosts then page

Area: Clocks

## How it showed

An agent behind a relay was over 10 minutes fast. After a restart, a batch of only its points stopped the relay's queue for up to an hour with `clock_ahead`. With a real vmagent, three healthy hosts behind that batch paged. 8159ec6b had answered 400.

## The cause

Such a batch [looked like a right sender's at a slow node](../running-time.md#the-future-ask-the-senders-own-clocks), whatever other senders said. Unlike any other 503, that held no watermark.

## The fix

[The cluster judges its date by all its senders](../judging-the-date.md). The batch gets 400 at once if any agrees. If the relay is the only sender, it waits for a minute, and the watermark with it.

## The tests

`TestTheHostsBehindAFastAgentsBatchGetThroughOrAreAwaited` was the marked test, and passes unchanged. `TestFastAgentsNeverStopARelayWhileOtherSendersKeepPace` and `TestFastAgentsStopTheOnlyRelayForMinutesAtMost` replay random relays.

## What it cost

Slow nodes are believed sooner, which is [a limit](../judging-the-date.md#what-cannot-be-told-apart).

## What failed first

296c665f and 80f57141 reported a sender that gets `clock_ahead` as turned away, as for an expired token. On a real node the queued host no longer paged. But the queue still stood for an hour, and series that were never seen were not awaited.
