# K371: a fast agent's batch can stop a relay, whose hosts then page

Area: Clocks

## Known issue

If an agent behind a relay is over 10 minutes fast, a batch of only its points can stop the relay's queue for up to an hour with `clock_ahead`. That needs the relay's nodes to have had no current point from it for two minutes, or since their start. No alert waits for the points behind that batch, so their hosts can page, unless the relay is a whole source and the upgrade is finalized. Set the agent's clock right, and give each relay its own `X-Tidemark-Source`.

## The cause

Such a batch [looks like a right sender's at a slow node](../running-time.md#the-future-ask-the-senders-own-clocks), so it gets 503. Unlike any other 503, that holds no watermark. 8159ec6b answered 400 once other senders agreed with the node, so this is new.

## Why it is not fixed

Neither of the short ways was built. A plain hold would let one lone fast agent, which never stops retrying, delay its tenant's alerts for good. A 400 on the word of other senders brings back [K22](k22-one-agent-vouches-for-an-old-date.md).
A fix would await only the series that came from the deferred sender, as those of a silent source are. That needs a new kind of report in the log.

## The tests

`TestTheHostsBehindAFastAgentsBatchGetThroughOrAreAwaited` is marked as failing. It shows the 503s and the lack of a hold. The page itself follows by reading, and no real relay was run.

## An unfinished fix

296c665f and 80f57141 are in the history, but not in the tree. They report a sender that gets `clock_ahead` as turned away, as for an expired token, so that the series of its source which stopped just then are awaited. That needs no new kind of report after all.
On a real node the queued host no longer paged, and a host that died later still did. It also closed K373. The relay's queue still stands for up to an hour, and series that were never seen are not awaited, so the marked test here still fails with it.
It was left out because nobody else had read it, and seven cluster tests about clocks and the fault runs had not been played with it. To go on, cherry-pick both commits.
