# Reads that ask a majority, not a leader

**Problem.** An answer must hold every acknowledged point, so a replica has to learn how far its log must be applied before it reads. Raft's own answer is ReadIndex: ask the leader, which confirms with a majority that it still leads. But a
wide tenant's query touches all 512 partitions, so every node leads some that it needs, and any one stalled node then stalls every such query until an election.

The alternative asks every node for its commit positions and takes the first majority for each partition ([why that is enough](leaderless-reads.md)). It costs the write path one more hop before the acknowledgement.

**Both were built** and run alternately, three times each with fresh data: `tidemark bench --scale 0.05 --rules 0 --qps 80`, six nodes, 512 partitions, each fault for 12 s, about 950 queries in each cell. Other work kept some 20 of the machine's
32 cores busy throughout, so compare within the table. Query p99 in ms, for the three runs:

| | Healthy | A node paused | Frozen 300 ms of each second | Killed | Server cores, healthy |
|---|---|---|---|---|---|
| Majority probe | 42, 35, 34 | 39, 36, 46 | 37, 45, 31 | 51, 39, 39 | 3.4, 3.1, 3.5 |
| ReadIndex (a668157) | 66, 31, 256 | 1,151, 1,141, 1,358 | 598, 315, 387 | 1,296, 1,224, 1,768 | 4.4, 4.0, 4.3 |

No answer was wrong or marked in either. The ReadIndex build had the same fan-out and hedging, asked for a call's partitions in parallel, and did not batch queries into shared rounds, which would have saved some of its extra core. Nothing would
have saved it the election: a hedge goes to another replica, which asks the same dead leader. The probe stays.

**How probes are shared.** The first idea was one round for the whole node, with the next sent when the last had its majorities. That lets a partition without a majority hold up tenants that don't use it. Instead each peer has its own line: one probe
on its way, and whoever comes meanwhile joins the next. A stalled node fills only its own line. The line also gives, for free, the time for which a node has been silent, which is what [hedging](hedging.md) runs on.

A survey gives up after fourteen 50 ms rounds rather than after 700 ms. With a deadline, a node that was itself paused would wake, find the time gone before it had read the answers, and mark a healthy cluster's answer incomplete.

**What it costs.** For a tenant on all 512 partitions the probe took 1.3 ms of a one-host panel's 2.6 ms (medians of 900, from `stats=all`, on the same busy machine). It could be overlapped with the read. It has not been, since it is nowhere near the p99.

**Rules.** A group's rules already shared one probe, and a profile at 2,000 rules a second still showed system calls and the scheduler well above the reading itself: a typical rule reads ten series, and made its own calls. Now a group's small rules
are read in one call to each node (`Engine.View`). If that fails for any reason, each rule is evaluated alone, and remembers whether it was the large or irregular one. With 120,000 rules and little else (`--scale 0.02 --partitions 96 --qps 0`), alternately, the six servers took 2.6, 3.0 and 3.4 cores with this and 4.9, 5.5 and 5.3 without.
