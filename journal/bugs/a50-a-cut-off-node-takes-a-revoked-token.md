# A50: a cut-off node takes a revoked token without end

Area: Old copies of the catalog, and late calls

## How it showed

It was a documented limit, which a review of the known limits judged to be a fault. A node that was cut off from the catalog took a revoked token for queries, writes and silences for as long as the split lasted.

## The cause

A token that was in the node's copy of the catalog was taken, however old the copy.

## The rule, and the fix

A node takes a token only if it would have heard of its revocation within two minutes. [The token lease](../token-lease.md) has the design. Without the lease the node answers 503, and holds the tenant's watermark for the sender.

The first version awaited only senders whose token has a valid signature, as for unknown tokens. Imported tokens have none, so their senders would have been refused and not awaited. The stored hash now proves the token.

## The cost

See [the design's page](../token-lease.md#what-it-costs).

## The test

`TestNoNodeTakesARevokedTokenAfterTwoMinutes` and `TestTokensWorkWithoutAPauseWhileOnePartitionHasItsMajority` show the two sides in simulated time. `TestANodeThatCannotKnowOfRevocationsRefusesTokensAndAwaitsTheirSenders` uses real processes.
