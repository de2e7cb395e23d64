# The cluster judges its date, and not each sender

Date: 2027-01-08. Status: current.

**Problem.** A point over 10 minutes ahead shows that one of two clocks is wrong. [Each node asked the sender's own
history](running-time.md#the-future-ask-the-senders-own-clocks) which, and answered an unknown sender with a 503 that held
no watermark. That made the ordinary case pay for the rare one: a fast agent stopped its relay for an hour, and the relay's
hosts paged ([K371](bugs/k371-a-fast-agent-heads-a-relays-queue.md)). [K372](bugs/k372-a-backlog-over-many-slow-nodes.md)
and [K373](bugs/k373-a-fast-source-is-called-silent.md) had the same cause.

**Invariant.** The intakes' joint testimony decides for every point, whoever sent it. A point that it does not
reject waits for an hour at most, and holds its tenant's watermark as any refused point does.

| Its word, from least to greatest | The last two minutes had | The point |
|---|---|---|
| None | No request that could be stored | Waits |
| Current | Only such requests as agree with the date | 400 |
| Ahead | Some that were 2 to 10 minutes ahead | Waits |
| Glancing | None for a minute of waiting. It lasts for a minute, once an hour | 400 |
| KeptPace | One that agreed, and came too late to be a backlog passing by | 400 |

A *sweep* takes KeptPace back for two minutes: requests in six of the eight minutes from 2 to 10 ahead, with no other between
them. The table of 32,768 senders is gone, and so is the third way for a request
to end, `Deferred`.

## Options

| Option | Result |
|---|---|
| Store the point | On paper. It needs no verdict. But it puts off a resharding until its date, a fast host's alerts come silently late, and its values later collide with the true ones. |
| 400 unless a clock or a log contradicts the date | On paper. It is the simplest, and brings back [K10](bugs/k10-slow-clock-alone.md): a node whose clock stood still drops every backlog. |
| Keep the verdict for each sender, and await its series (296c665f) | Not taken. The relay still stands for an hour, and it adds a kind of doubt to the watermark. |
| The votes that heartbeats already carry | On paper. They never fade, and come a second late, while a backlog passes in milliseconds. |
| A majority of the cluster's latest requests | On paper. Just after an outage most requests agree with a slow clock, and a relay with one fast agent of two is a tie. |
| The greatest word, asked of the other intakes when needed | Chosen, and then [changed to a joint testimony](#the-second-reading). |

## Measured

One node, and a real vmagent with one queue as the relay of four right hosts and one that is a day fast. Each writes every
10 s. The node is restarted so that the fast batch heads the queue, and one host dies 28 s later. One run of eight minutes
each, with default settings.

| The cluster has | Program | The relay has caught up after | Points of 48 | False pages | The true page after |
|---|---|---|---|---|---|
| One more sender | 8159ec6b | 15 s | 48 | 0 | 65 s |
| | d4e525f4 | Never | 7 | 3 | 65 s |
| | This design | 16 s | 48 | 0 | 65 s |
| Only the relay | 8159ec6b | 15 s | 48 | 0 | 66 s |
| | d4e525f4 | Never | 7 | 0 | Never, but a notice |
| | This design | 78 s | 48 | 0 | 132 s |

The last row's minute is the price of K10's fix. The tests of `intake/ahead` replay queues against the true time, on 1 to
30 intakes, and passed 3,000 seeds each. `tidemark-lab verify --faults wrong-date,clock-ahead,clock-behind` kept every
promise with seed 482863, and on an earlier draft with 318118. It has no agent that is over 10 minutes fast, so it only
shows that nothing else broke.

## What failed first

- **KeptPace needed two minutes of agreeing requests at one intake.** Ten intakes that share four requests a minute seldom
  have them (seeds 26 and 159). Now the two minutes count from the intake's first request of any kind.
- **A word for "has glanced, and found nothing".** The witness had gone to another intake, and
  the stale word stopped a relay for an hour (seed 1021). Now each intake remembers the glances that it has seen. One that
  missed a glance takes its own, so a slow cluster can lose more than one glance's points.
- **A sender that stays five minutes fast** could raise the doubt anew with each burst, for ever. It now counts for an hour.
- **Any request that was not ahead was a witness** (5548f896). K10's cluster test failed, since it first sends a point that
  is an hour old. A long backlog also passed for senders that keep pace, and lost 239 requests on 30 intakes.

We hoped to remove code, and added about 100 lines.

## What cannot be told apart

In each row the nodes are slow and the sender is right. The twin has right nodes, and the same disks, clocks and requests.
In the twin a 503 stops a relay's good points, and holds true pages back for as long as it lasts.

| A current point gets 400 if | The twin | Test |
|---|---|---|
| [As many senders](who-votes-on-the-date.md) share the slow clock as do not, or all did until two minutes ago | One right sender, and a relay with a fast agent | `TestASenderThatSharesASlowClockIsBelieved` |
| No request could be stored for a minute. That costs about two minutes' points | The only sender is a relay, and the fast batch heads its queue | `TestASlowClusterWithoutWitnessesRejectsOnceAndThenWaitsForAnHour` |
| It has waited for an hour | That relay has more fast batches than a glance reveals. No correction of a clock takes them out of its queue | The same |
| A backlog shows no sweep to nodes that were suspended, because it is one wide request, or others that agree in passing come between | A few requests of an agent that is some minutes fast, and then another's | `TestAFastAgentDoesNotStopTheQueueThatItShares` has the wide request |

The twins show that no design can serve both histories. Where to draw each line is a choice, and these favour the twin,
because one fast host is common, and most nodes being slow is not. The design before this one drew the first two lines at
an hour, and so lost fewer points in the first three rows. If the logs have shown a later date, there is evidence, and the
wait is still an hour ([K22](bugs/k22-one-agent-vouches-for-an-old-date.md)).

Second reading: agreed for the first three rows. Saving those points needs a 503 for as long as the clock is wrong, which in
the twin is for ever, and then a true page never comes. So every design draws a line, and this one loses no point that
8159ec6b kept. The fourth row first said "under eight requests at a running intake". That was not agreed, since the intakes
together had seen enough. It is agreed as it now stands: what remains is the first row, a request that agrees with the nodes
beside one from the future, which a large cluster with a few fast hosts gets in every second.

## The second reading

A second reader found three faults with one cause: each intake counted its own requests that were ahead, and forgot them at
the next that was not.

| On a fake clock | The greatest word | Requests counted together (not kept) | Minutes, joined and remembered |
|---|---|---|---|
| 3 and 10 suspended nodes reject good points ([K372](bugs/k372-a-backlog-over-many-slow-nodes.md)), of 300 histories | 109 and 300 | 0 | 0 |
| A neighbour is 5 minutes fast, in bursts of 10. A relay with a fast agent stands for, on 1 and 10 nodes ([K504](bugs/k504-a-fast-neighbour-stops-a-relay.md)) | 60 and 2 min | 60 and 60 min | 2 and 2 min, after a start |
| A late backlog gets a waiting sender rejected ([K503](bugs/k503-a-late-backlog-vouches-for-a-slow-clock.md)) | Not run | Not run | Yes until sweeps were remembered |

Each field of a testimony is a latest time, so joining is a maximum, and the cluster judges as one intake would. In 96d91fe8
a busy intake still asked nobody. A late backlog made an intake look busy (seed 64), so now each asks, at most every 2 s and
only when it has a point from the future. By arithmetic that is 50 small calls a second for each of 100 intakes.

What held:

- **A rolling upgrade** of three real nodes from 8159ec6b. An old node has no say. So a new node answers 503 until a new
  node has had a right sender's request, or it glances.
- **A lone fast agent** holds nothing while any tenant has a sender that keeps pace. If the only such sender writes every
  five minutes, the fast agent's tenant is up to 4 min 35 s behind. With none it is held for an hour.
- **One tenant's clock** costs another only a delay, and only if that one also has a clock over 10 minutes fast. If the
  nodes are slow, though, any tenant that shares their clock has the others rejected, which is the first row.

The fake clock's intakes see each other at once, while real ones keep an answer for 2 s. A backlog that passes within that
time can therefore still meet the first row. No real cluster of 100 was run.
