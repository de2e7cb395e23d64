# Reads that need no leader

Date: 2027-01-01. Status: current, but giving up on every majority after 700 ms [has been replaced](marked-with-a-majority.md), and so has [probing before every scan, with one probe at a time](one-round-trip.md).

**Problem.** An answer must hold every acknowledged point, so before a replica reads, it has to learn how far its log must be applied. And one stalled node must not slow a query.

## The options

- **ReadIndex**, Raft's own way. Ask the leader, which confirms with a majority that it still leads. But a wide tenant's query touches all 512 partitions, and every node leads some of them. Any one stalled node then stalls every such query until an election.
- **Leases.** The leader answers without confirming. That adds a clock to trust, and still needs the leader. Not built.
- **Probe a majority.** Acknowledge a write only once a majority of replicas *know that it is committed*, which is one hop after the commit. Any other majority then includes a replica that knows of it. A query asks all nodes how far
  their logs are committed, their *positions*, and goes on with the first majority for each partition. A stalled node, leader or not, just fails to answer.

The first and the last were built, and run alternately, three times each with fresh data: `tidemark bench --scale 0.05 --rules 0 --qps 80`, six nodes, 512 partitions, each fault for 12 s, about 950 queries in each cell. Other work kept some 20 of the machine's
32 cores busy throughout, so compare within the table. Query p99 in ms, for the three runs:

| | Healthy | A node paused | Frozen 300 ms of each second | Killed | Server cores, healthy |
|---|---|---|---|---|---|
| Majority probe | 42, 35, 34 | 39, 36, 46 | 37, 45, 31 | 51, 39, 39 | 3.4, 3.1, 3.5 |
| ReadIndex (a668157) | 66, 31, 256 | 1,151, 1,141, 1,358 | 598, 315, 387 | 1,296, 1,224, 1,768 | 4.4, 4.0, 4.3 |

No answer was wrong or marked in either. The ReadIndex build had the same fan-out and hedging, asked for a call's partitions in parallel, and did not batch queries into shared rounds, which would have saved some of its extra core. Nothing would
have saved it the election: a hedge goes to another replica, which asks the same dead leader. The probe won.

## Why a majority is enough while replicas move

Before any code, a small model with fixed membership had been searched exhaustively, 11 million states. Changes of membership were only argued, with two rules. A majority of the *old* membership must know of a change
before a later write is acknowledged or a replica retired. And a replica turns back a read that assumes another membership.

The first rule is awkward to keep. A new leader can't tell whether the old membership ever knew, unless that too is logged, and it may no longer be able to
reach them. It turned out that neither is needed, given these three:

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

## Sharing probes

The first idea was one round of probes for the whole node, with the next sent when the last had its majorities. That lets a partition without a majority hold up tenants that don't use it. Instead each peer has its own line: one probe
on its way, and whoever comes meanwhile joins the next. A stalled node fills only its own line. The line also gives, for free, the time for which a node has been silent, which is what [hedging](hedging.md) runs on.

A query gives up on a majority after fourteen 50 ms rounds rather than after 700 ms. With a deadline, a node that was itself paused would wake, find the time gone before it had read the answers, and mark a healthy cluster's answer incomplete.

A rule group's rules already shared one probe, and a profile at 2,000 rules a second still showed system calls and the scheduler well above the reading itself: a typical rule reads ten series, and made its own calls. Now a group's small rules
are read in one call to each node (`Engine.View`). If that fails for any reason, each rule is evaluated alone, and remembers whether it was the large or irregular one. With 120,000 rules and little else (`--scale 0.02 --partitions 96 --qps 0`), alternately, the six servers took 2.6, 3.0 and 3.4 cores with this and 4.9, 5.5 and 5.3 without.

## The price

Each write takes one more network hop, and no more disk writes. After a restart a replica answers no probes until its group has a leader.

For a tenant on all 512 partitions the probe took 1.3 ms of a one-host panel's 2.6 ms (medians of 900, from `stats=all`, on the same busy machine). It could be overlapped with the read. It has not been, since it is nowhere near the p99.
