# What does a rule do when a late half catches up?

Date: 2027-01-08. Status: current.

**Problem.** [Windows meet](edges-of-a-pair.md) because each moment has one point at which they end and begin. A late half changes that point afterwards, so a rule lost pages: [Q515](bugs/q515-a-late-half-catches-up.md).

**What won.** A shard notes each half whose point arrives behind the tenant's watermark, with that point's time and the watermark. Those bound the windows that a rule may have evaluated without it. A rule's window that must meet one of them begins at the earliest point of any half.

**The invariant.** That of the edges holds for the sequence of a rule's evaluations, while some half is on time. If the preferred half came before the watermark, nothing changes. No graph changes.

## Why the watermark

No rule commits a window that the watermark has not passed, so the note misses no case. And the watermark follows from the log, so every replica makes the same note, whoever leads.

- **Both halves are cut off.** The watermark is held, nothing is noted, and the rules see a healthy pair afterwards. A fixed age would have marked every pair after each outage.
- **Early passes** may see one half only. The group's own windows follow them, and see whatever came during the hold.
- **A restart.** The notes are in the snapshot. They begin when the log is at cluster version 9, so until then the bug stays.
- **30,000 tenants.** Each batch costs one look-up of its tenant's terms. Only a half that has been late takes memory, for at most four delays, until it leaves memory. We did not measure either.

## The options

`TestARuleLosesNoPageWhicheverHalfIsLate`, with `-v -pair.seeds 25`, plays 300 histories for each column at 15 s. A half is stuck for up to 150 s, and a counter rises once near the beginning or end of that. Six expressions run as the watermark moves. A page is lost if both halves would send it as healthy servers, and false if neither would. The figures are lost pages of 15,000, and false ones of 9,000.

| | The preferred half is late once | Each is late in turn, the preferred twice | It is late, and the rules are behind too |
|---|---|---|---|
| Before | 333 and 397 | 219 and 334 | 0 and 0 |
| A window that begins at a late point reaches back (8de616c5) | 0 and 463 | 0 and 520 | 0 and 498 |
| Only if the window that it must meet lacked that point (5489fe54) | 0 and 397 | 0 and 459 | 0 and 432 |
| **And delays are kept apart, up to four** | 0 and 397 | 0 and 334 | 0 and 432 |

Every false page here has a `for` one interval longer than fires for one server, as [Q49](bugs/q49-a-pair-shows-a-burst-for-longer.md) has at any takeover.

**What it costs.** The shard knows what a rule may have missed, not what it did miss. A rule that is behind the watermark, or has an `offset` or a long `query_offset`, may have seen the late points after all. It then gets a takeover that it did not need, with about the false pages of a rule that was on time. That is the last column.
Second reading: agreed, from the code and this table. The burst is real, and is shown for at most an interval longer, which Q49 allows wherever a half was missing. The other choice loses pages. The marked test's points and assertions are unchanged.

**What is not covered.** A series that has been forgotten for its silence begins again without its notes, and so does a partition that is recovered from the bucket. For a moment after a tenant's lateness is lowered, the log still has the old one.

These were ruled out by argument, and not built.

- **Wait for the preferred half.** A stuck half cannot be told from a dead one, so a pair would be no better than one server.
- **Give every window the earlier half's edges.** It needs no state, but a healthy pair's rates would be neither server's.
- **Count late scrapes as missed.** A rule that had seen the late point would then begin after it, and lose the burst the other way round.
- **Remember it in the rule's group.** That knows what was really missed, but not of which series. One dead half would mix the edges of every healthy pair that the group reads.

## A wrong guess

We took it that only the points were late. But the last of them comes partway through its interval, and the windows after that have it. Reaching back for those too cost 66 false pages.
