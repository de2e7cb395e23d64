# The cluster judges its date, and not each sender

**Problem.** A point over 10 minutes ahead shows that one of two clocks is wrong. [Each node asked the sender's own
history](running-time.md#the-future-ask-the-senders-own-clocks) which, and answered an unknown sender with a 503 that held
no watermark. That made the ordinary case pay for the rare one: a fast agent stopped its relay for an hour, and the relay's
hosts paged ([K371](bugs/k371-a-fast-agent-heads-a-relays-queue.md)). [K372](bugs/k372-a-backlog-over-many-slow-nodes.md)
and [K373](bugs/k373-a-fast-source-is-called-silent.md) had the same cause.

**Invariant.** The greatest word among the intakes decides for every point, whoever sent it. A point that it does not
reject waits for an hour at most, and holds its tenant's watermark as any refused point does.

| An intake's word, from least to greatest | Its last two minutes had | The point |
|---|---|---|
| None | No request that could be stored | Waits |
| Current | Only such requests as agree with the date | 400 |
| Ahead | Some that were 2 to 10 minutes ahead | Waits |
| Glancing | None for a minute of waiting. It lasts for a minute, once an hour | 400 |
| KeptPace | One that agreed, and came too late to be a backlog passing by | 400 |

An intake with KeptPace asks nobody, and that is every intake in ordinary use. Eight requests in a row that are ahead take
that word back, for a node that was suspended. The table of 32,768 senders is gone, and so is the third way for a request
to end, `Deferred`.

## Options

| Option | Result |
|---|---|
| Store the point | On paper. It needs no verdict. But it puts off a resharding until its date, a fast host's alerts come silently late, and its values later collide with the true ones. |
| 400 unless a clock or a log contradicts the date | On paper. It is the simplest, and brings back [K10](bugs/k10-slow-clock-alone.md): a node whose clock stood still drops every backlog. |
| Keep the verdict for each sender, and await its series (296c665f) | Not taken. The relay still stands for an hour, and it adds a kind of doubt to the watermark. |
| The votes that heartbeats already carry | On paper. They never fade, and come a second late, while a backlog passes in milliseconds. |
| A majority of the cluster's latest requests | On paper. Just after an outage most requests agree with a slow clock, and a relay with one fast agent of two is a tie. |
| The greatest word, asked of the other intakes when needed | Chosen. |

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
| Another sender shares the slow clock, or all did until two minutes ago | One right sender, and a relay with a fast agent | `TestASenderThatSharesASlowClockIsBelieved` |
| No request could be stored for a minute. That costs about two minutes' points | The only sender is a relay, and the fast batch heads its queue | `TestASlowClusterWithoutWitnessesRejectsOnceAndThenWaitsForAnHour` |
| It has waited for an hour | That relay has more fast batches than a glance reveals. No correction of a clock takes them out of its queue | The same |
| A backlog brings a running intake under eight requests that are ahead, or one wide request | A few requests of an agent that is some minutes fast, and then another's | `TestAFastAgentDoesNotStopTheQueueThatItShares` has the wide request |

The twins show that no design can serve both histories. Where to draw each line is a choice, and these favour the twin,
because one fast host is common, and most nodes being slow is not. The design before this one drew the first two lines at
an hour, and so lost fewer points in the first three rows. If the logs have shown a later date, there is evidence, and the
wait is still an hour ([K22](bugs/k22-one-agent-vouches-for-an-old-date.md)).

Second reading: pending.
