# The date alone decides nothing for good

Date: 2027-01-08. Status: current, but asking each sender's own clocks about points from the future [has been replaced](judging-the-date.md).

**Problem.** Hiding a point, and answering 400 or 401, went by the date. So nodes tried to prove the date, with a file of
"proven" time, a probation of six hours, and three rules on their senders' votes. Two marked tests showed that no proof
works. A date that the senders share passes the probation ([K19](bugs/k19-wrong-date-that-nobody-contradicts.md)), and a
clock that has always been slow rejects good points until the votes are in ([K10](bugs/k10-slow-clock-alone.md)).

**Invariant.** No step of the nodes' clocks hides an acknowledged point early, or makes a sender drop a current one.
[Its limits](../docs/guarantees.md#limits-of-a-wrong-date) are in the guarantees.

## The past: count running time

Each partition already kept the leaps of its clock, and dropped points by the time that it had run. Now hiding, "too old",
a token's 401, the forgetting of silences and the end of a recovery's mark go by the same count, `Timeline.Ago`.

| Where a node gets the leaps | |
|---|---|
| A file on each node | Not built. A node that joins under the wrong date has none. |
| A copy in the catalog, which was the plan | Not built. It is a new format, so an unfinalized cluster would still need the probation. |
| Its own replicas, or else the node that it asks for the time | Chosen. Nothing new is stored. Any one partition's running proves that the time has passed. |

Only steps of over 15 minutes were leaps, and the proven time kept shorter ones from adding up (`TestSmallLeapsAddUp`).
Now a step of over a minute is one, and an age may include 15 minutes of all leaps together. So a short outage puts off no
expiry, and both checkers keep their strict test of promise D8. A replica of the last release records fewer leaps, which is
harmless, since each replica has always had its own cutoff. At 256 leaps the oldest are merged, where it was the closest:
with so many more of them, the closest would in time be the recent ones.

`TestNoStepsExpireAPointEarly` replays 200 histories of 1,000 ticks against the true time, with true stops and with steps
of two minutes to two years. It fails with the old threshold of 15 minutes.

## The future: ask the sender's own clocks

[Another design](judging-the-date.md) has replaced this one, which d4e525f4 has.

| Rule for a 400 | Result |
|---|---|
| The same request has a point near the node's time, which was the plan | Fails on paper. A relay's batch may hold one fast agent's points alone, and then stops the queue. Its other points grow old meanwhile, so no later batch is near either. |
| The same *sender* has just had a current point, or the request has one that is not ahead | A relay that the node knows never waits. One that opens with the fast agent's batch waits for good. |
| Also one request after an hour of waiting | The oracle's seed 4 failed: two such batches in a row each waited. |
| Also one minute of its points after an hour | Chosen. 100 histories of a relay wait once at most, and 100 of a wrong node lose no point. |

A backlog that runs past a slow clock also begins with current points. But it goes on through the ten minutes that can be
stored, and such a request takes the evidence back. That needs the same node to see one of those requests. If 38 of them
are dealt out at random, a node misses all with a chance of 2 in 10 million among 3 nodes, 2% among 10, and 28% among 30.

The plan had the refusal hold the watermark from its own timestamps. It needs no hold, since the request is taken before
any of its points is due. Storing the points instead would put off a resharding until their date.

## What it cost

- After a true stop, expired points stay for as long again, less 15 minutes, and a token that lived through the stop gets
  503 for that long before its 401.
- A lone sender with a fast clock is delayed, and its points are stored when their time is near. This reverses
  [K30](bugs/k30-future-point-after-a-restart.md).
- We expected to save 150 lines of the program, and added about 140.
- Each live request takes one more lock, for a table of at most 32,768 senders. That was not measured.

## How it was attacked

All of this ran on fake time.

- **A date that stays ahead for a whole retention** was believed though no sender shared it, so
  [K13](bugs/k13-wrong-date-for-six-hours.md) was back. Running time cannot protect a point that seems old as it arrives.
  Now the long leaps are also taken off the date while no intake's senders agree with it, by the votes that watermarks
  need anyway. Nothing is stored. So a restarted cluster that has no live senders keeps points longer by all its long
  stops, even old ones. `TestADateThatStaysAheadExpiresPointsOnlyIfSendersShareIt` fails without that.
- **Old and new replicas record different leaps** during an upgrade. That held. Only the cutoff reads them, for a query,
  a local merge or a leader's block, and it has always gone by the node's own time too. No entry's result depends on it
  (`TestReplicasWithDifferentLeapsApplyALogAlike`), and an old replica that is sent the extra leaps only drops points
  later. Recording them in the old way until finalizing would let short steps add up, now that the proven time is gone.
- **Points from the future** left three bugs: [K371](bugs/k371-a-fast-agent-heads-a-relays-queue.md),
  [K372](bugs/k372-a-backlog-over-many-slow-nodes.md) and [K373](bugs/k373-a-fast-source-is-called-silent.md). They have
  one cause: what an intake knows of a sender's clocks stays in that intake.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- A partition that `recover` resets under a wrong date has no leaps. A node that holds only such partitions believes the date, and its `SureTime` hides others' points.
- Over 256 leaps within one retention keep points too long. A node without any timeline answers 204 to expired points: in its first second, or with no replicas and only old peers.
- After an old date that was believed, a token can get 503 for its whole life again. Expired silences are kept for up to five more days, and may fill a pager's room.
- A source of one agent whose clock jumps ahead gets 400 for two minutes, and then looks silent.
- The warning `expired:` and the ruler's passing over of windows still go by the date.
- `IsUndoneBy` and `LeaptOver` have no oracle. `tidemark-lab verify` gives no wrong date to all nodes, and has no agent that is over 10 minutes fast. No real Prometheus was tried as a relay.
