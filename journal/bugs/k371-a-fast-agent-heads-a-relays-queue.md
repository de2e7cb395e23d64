# K371: a fast agent's batch can stop a relay, whose hosts then page

Area: Clocks

## Known issue

If an agent behind a relay is over 10 minutes fast, a batch of only its points can stop the relay's queue for up to an hour with `clock_ahead`. That needs the relay's nodes to have had no current point from it for two minutes, or since their start. Alerts wait for the hosts behind that batch, but not until the upgrade is finalized, and not for hosts that were not running or awaited as the queue stopped. Those can page. Set the agent's clock right, and give each relay its own `X-Tidemark-Source`.

## The cause

Such a batch [looks like a right sender's at a slow node](../running-time.md#the-future-ask-the-senders-own-clocks), so it gets 503. Unlike any other 503, that was reported to no partition. 8159ec6b answered 400 once other senders agreed with the node, so this is new.

## What is fixed

A deferred sender is reported as turned away, as one with an expired token is. The series of its source that stopped just then are awaited for up to `patience_seconds`, which by default is twice the longest deferral. No request gets another answer than before, so K10 and K22 stay fixed.

| Option | Result |
|---|---|
| A plain hold, or that of a failed request | Not built. One lone fast agent never stops retrying, and would delay its tenant's aggregates for good. |
| A 400 on the word of other senders | Not built. It brings back [K22](k22-one-agent-vouches-for-an-old-date.md). |
| A new kind of report in the log | We thought it necessary, and were wrong. |
| The expired token's report, with the sender's clock in the token's place | Chosen. Each sender has its own record, or a lone fast agent would use up its source's one wait. |

Three rules changed for tokens too. A sender that stopped being turned away is awaited again the next time. Its wait takes in the series that its source's silence awaited. And such records have room of their own, since slow nodes defer every sender.

## What it cost

A lone fast sender holds its tenant's watermark once, as it begins: for 100 s on fake time with default settings, where it held nothing. A host of the same source that died in the minute before is awaited for as long as the sender is turned away, up to the patience. The tenant is told of that wait.

## What is left

- The queue still stands for up to an hour, which 8159ec6b's did not.
- Version 8 has no sources, so nothing is reported.
- Series that the cluster has never seen, or whose silence it already believed, are not awaited.
- By reading: a second stop within a retry horizon and the sender's usual pause begins no second wait. Nor does a sender beyond the 65 of a tenant that have been turned away lately.

## The tests

`TestTheRunningHostsOfADeferredRelayAreAwaited` is on fake time. `TestAFastClockAtTheHeadOfARelaysQueuePagesForNoneOfItsHosts` restarts a real node, and has a host that dies later page. Both fail without the fix. No real relay was run.

`TestTheHostsBehindAFastAgentsBatchGetThroughOrAreAwaited` is unchanged, and still marked as failing. Its relay has never delivered a series.
