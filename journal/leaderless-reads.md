# Reads that need no leader

**Problem.** A query must see every acknowledged point, and one stalled node must not slow it. Reading through the leader fails the second: a stalled
leader stalls the read until there is an election. Leases add a clock to trust.

The design we started from acknowledges a write only once a majority *know* it is committed, so that any majority of positions covers it. A model with
fixed membership had been searched exhaustively. Changes of membership were only argued, with two rules: a majority of the *old* membership must know of a change
before a later write is acknowledged or a replica retired, and a replica turns back a read that assumes another membership.

## What we built instead

The first rule is awkward to keep. A new leader can't tell whether the old membership ever knew, unless that too is logged, and it may no longer be able to
reach them. It turned out not to be needed.

- A position names the voters as of its own commit index, and a reader counts against the newest membership that it has heard of.
- Voters change one at a time, so a majority of one membership overlaps every majority of the one before.
- The leader begins a change only once a majority knows of the last.

Say a reader has a majority of membership K, and has heard of no later one. A write acknowledged under K−1 or earlier lies before K's own entry, and the reader
needs that much. One acknowledged under K, or under K+1, is known to a majority that overlaps the reader's. And nothing can have been acknowledged under K+2:
a majority of K+1 would have known of K+1, and one of them would have told the reader.

So no read is ever turned back, a reader with an outdated catalog learns whom else to ask, and any replica that has applied far enough can serve, even a learner.

## Each rule, dropped

From the [simulation](simulation.md). Its sharpest check plays the unluckiest reader at every acknowledgement: it tallies only the replicas that are behind, which must never make a majority.

| Dropped | Caught |
|---|---|
| Acknowledge only once a majority knows | in 11 of 14 seeds |
| Ask a majority | in 10 of 14 |
| A restarted replica counts only after a read index of its own | in 11 of 15 |
| That index comes from a leader that has committed in its term | in 10 of 29 |
| Count against the newest membership | in 10 of 246 |
| A change waits until a majority knows of the last | **never**, in 300 |

The fourth surprised us: raft has this rule itself, but skips it when a group has one voter, so a single node that lost its commit index in a power cut would have given short answers. The host now holds back such reads.

The last is a rule that raft keeps for us. The append that carries a change also carries the commit index of the one before, so a change can't commit until a majority
knows of the last. The check stays, as it is one comparison and the argument above should not rest on how a library fills its messages.

One more rule was missing from the design. A reader waits for an index, and then reads the machine. If a repair replaced the machine between the two with an older checkpoint, the answer would be short.
So a fetched checkpoint must be at least as far on as the machine that it replaces (dropped: caught in 4 of 500 seeds).

## The price

One more network hop in each write, and no disk write. After a restart a replica answers no probes until its group has a leader.
