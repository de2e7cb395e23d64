# A second writer is stored apart

Date: 2027-01-10. Status: current.

The leader [guessed which series had two writers](one-writer.md), and refused one with 400. Senders do not retry that, so each wrong guess lost samples for good: 37 of 80 in [E162](bugs/e162-a-reset-point-locks-a-counter-for-good.md), and 32 of 60 requests of a crash loop. Each fix of the guess had been followed by another case.

**The rule:** a verdict only says where a point is stored. A suspected writer gets a half of the series, as a server of an HA pair has, and 2xx.

## Options

| Option | Result |
|---|---|
| Mix them | Two counters with a true rate of 2 read 680 to 919 |
| A visible label | Sums doubled wherever both reported one thing ([T1180](bugs/t1180-two-collector-versions-doubled-a-rate.md)) |
| Refuse one | Right rates, and lost samples whenever the guess was wrong |
| A half | The same counters read 2, and count once. A wrong guess costs a series and a mark |

| Question | Options | Chosen, and why |
|---|---|---|
| Who moves the points | The intake, by a second write; the leader, within the batch | The leader. One entry stores both, and the other partitions' deltas are not sent twice. For that a half's ID must follow from the series' ID without its labels, so the rank of such a half is a number and not a hash |
| What marks an answer | The catalog's note of the metric; the read itself | The read: it is marked if a second writer's half has a point in its span. The note becomes vague after eight entries, and would have marked every answer of a metric for one host's fault. It stays as a warning, for rules and for the first switch |
| Rules | Wait, as for any incomplete answer; go on | Go on. They would wait for as long as both write, and a page that never comes is a bug too |
| Two values for one millisecond | The judge refuses the second; both are stored; it goes to the half that has the first | The last. The judge has not seen what was committed, so its refusal would be a guess again. The shard's is exact |
| When a returning writer goes apart | At the third switch, as before; at once | At once, unless the holder has had three points in a row, which twice passes for a rollback. Two writers at one pace then mix one sample where they mixed three |
| When a verdict ends | After some points that fit; after five minutes without a difference | By time. Twelve workers whose counters rise in the order of their turns give eleven fits in a row |

The judge now keeps a series' last twelve samples with their start times, and compares a point with its neighbours in time. That replaced the anchor, the misses and the mirror's unlocking. A new leader takes a live half for its predecessor's verdict.

## What the oracle found

`writers_oracle_test.go` in `internal/intake` requires of every history that no write is refused, that each sample can be read back, that the series counts once, and that a read which is not marked has every sample. It broke the first version in four ways:

- A request that needs a new half is judged twice, since the leader first asks for its labels. By then its writer had become the holder, and its history was mixed in. A doubt now outlasts that.
- A retry of an old point counted as a new difference, so a wrong verdict never ended.
- A retry of a restart's first point made the next restart look like a sender that always starts at its own time.
- With ten bits for a writer's number, the holder had the number of one of eleven rivals in one history of 600, and went apart after a failover. It has fourteen now.

The oracle of Datadog's Agents in `test/cluster` then showed that an Agent which begins and ceases to add its host's tags returns after one flush. That difference needs no three points in a row.

## What an outside test found

We had taken it for granted that a verdict costs nothing, and made the judge eager. It did cost something wherever a half could not be had or was not understood: [before finalizing](bugs/g228-before-finalizing-a-stray-sample-cost-five-minutes.md), [at a limit](bugs/g221-a-stray-sample-shut-out-a-running-series.md), [in an export](bugs/g226-one-stray-sample-stopped-an-export.md) and [in a rule's rate](bugs/g222-a-rule-saw-half-the-rate-of-a-survivor.md). The oracle ran only at version 12 and without limits, and had no writers [on one clock](bugs/g220-two-writers-on-one-clock-mixed.md).

## Writers on one clock

Of two values for one millisecond the second gets 400. So two writers with the same timestamps each have holes wherever the other came first.

| Option | Result |
|---|---|
| Read them as a pair, whose halves fill each other's holes | Seven switches in the raw samples of eight minutes |
| Store both values, each in its writer's half | The holder would be whole, and reads would need no change. But two values for one series and millisecond would both get 2xx, which the guarantees rule out |
| Put off the other writer with 503 until the holder's value has come | It stalls that writer's other series and the watermark, in order to refuse it |
| Always read the holder, until it has been silent for five minutes | After a stray sample, rules would be blind to the running sender for that long |
| Read the most preferred writer that runs at the range's end | Chosen. No switch, and rates within 2% in eight random histories |

A rate reaches back over a hole at its start, or PromQL would take that for the series' beginning, and halve it. A writer that has only just been set apart is joined to the points before it, which may be its own.

## What it costs

- One more series for each second writer, and a selection that has one is read as pairs are: without a rule's kept windows or the cache of results.
- A series whose variant is its last one costs a comparison, as before. Its first write to a new leader costs one more lookup. Neither was timed.
- A batch with a second writer is proposed alone, as it was when it lost points. The shard is read only for points that are older than the last twelve.
- Remote read has no room for a mark, so it gets 422 for such a range unless it names a sender.
- A contest takes up to 1,792 bytes, for 1,024. That of a series which has ended stays for 45 minutes, unless its room is needed.

## What is left

- The first switch, and very slow turns: [E508](bugs/e508-two-senders-still-mix-in-one-series.md).
- A failover within five minutes of a takeover, or a resharding within twenty, sends the new holder apart for five more.
- After a failover, the holder's second value for a millisecond that lies in another half is stored, unless that half's writer has been heard since. Answers are marked.
- The buckets of two writers' histograms are judged one by one, so they may have different holders.
