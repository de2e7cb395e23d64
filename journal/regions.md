# A standby cluster that can take over

Date: 2027-01-10. Status: current, but [fencing by epochs](fencing-by-epochs.md), [copying beside the rounds](copying-beside-the-rounds.md) and [what a takeover keeps](what-a-takeover-keeps.md) replace the wait for the old cluster, the one loop, and the hole in which no alert starts.

## The problem

A cluster is one region. The only way to another was a backup, which lacks the newest hour and the state of alerts, and leaves both clusters running the rules.

## The invariant

Each followed tenant has two times at the standby. *As of* is a time on the first cluster's clock, and *through* is the tenant's watermark there at that time.

1. **The standby has every point that the first cluster had acknowledged by *as of*, and has not been asked to delete.**
2. **An answer that reaches beyond *through* is marked incomplete.** Older points can only be lacking if they came later than the watermark allows, as backfill does. So once *as of* is ten seconds old, every other answer warns of that.
3. **A standby's tenant evaluates no rule, sends no notification, and takes no write or edit but the copy's.**

## The options

| Option | Verdict |
|---|---|
| Apply the first cluster's log entries at the standby | The clusters may differ in partitions and in their seeds. It would also tie both to one format of the log |
| Read the last minute again and again | A read costs about a microsecond for each series. At one round a second that is more than the whole cluster's cost |
| Have the intake write twice | It slows writes, misses what rules record, and copies what a leader then takes out |
| Note what each replica stores, in memory, and read the shard when that is lost | Chosen |
| Have the standby evaluate the rules, muted | It has not heard the senders, so it would withhold and confirm differently, and record each series twice |
| Copy the state of alerts | Chosen |

## The design

**The standby pulls,** through one URL, and the first cluster waits for nobody. Tenants are hashed into a few *shares*. The leader of one of the standby's partitions runs each share, in rounds of a second. One loop does all that concerns a tenant, so nothing needs a lock or an order across nodes.

**Points.** A replica that is asked gets a *tap*: it keeps in memory the points that it applies. Without a reader the tap goes, and a write pays one atomic load. Labels are looked up when the tap is read. The standby writes the series as they were stored, with the halves of pairs apart and deltas as tallies. Storing is idempotent for all of those, so anything may be copied twice. A share taps all partitions, so a tenant that widens needs no step of its own.

**Catching up** is the same for a first copy, a cut, a failover on either side and a tap that has overflowed. The replica catches up with its leader and opens a new tap. It then says how far back the tenant's writes since *as of* have reached, which shards know already for the cache of results, and sends all points from there on, from the head or from blocks. The log is never read, so its trimming does not matter.

**Deletions.** A partition of the standby mixes series from many of the first cluster's, so a deletion has no place in the order of its writes. The catalog of a followed cluster lists each tenant's latest deletions. The standby reads all taps beyond the end of one, deletes the same, and copies again what the selectors still match. *As of* stands still meanwhile. If the list has overflowed, it does that for all of the tenant's series.

**Settings, tokens, rules and the pager's configuration** go as one document for each tenant whenever its sum changes, and replace the standby's in one change of the catalog. **Alerts, open pages, silences, the notification log and dashboards** are read every third round, before its points, and replace the standby's after them.

**Promotion** is one change of the catalog, and needs nothing from the first cluster. Rules go on from the copied state. They wait for the senders as a [restored tenant's](restored-tokens.md) do, and the time from *through* on is a hole in which no alert starts for lack of points. Answers over it are marked until it is filled or `loss_accepted_until` covers it, and deletions wait as in an [open recovery](open-recoveries.md). Unlike there, recording rules do not wait: alerts on recorded series would be silent for as long as the region is gone.

**The old cluster** is asked, for as long as it takes, to *yield*. Its tenants then become a standby's without a source. The new cluster goes on copying points until the old one has been still for a while, and takes the mark away. `follow` at the old cluster then copies from the time of the split.

While both are up and cut apart, both page. Nothing can prevent that without a third party, and a page twice is better than none.

## What the second reader changed

| Objection | Answer |
|---|---|
| A replica that is cut off has an empty tap, and looks caught up | *As of* is the time of the latest tick that the replica has applied, so it stands still there. After three seconds another replica is asked. That spares a read index for each partition in each round |
| One partition without a majority should not stop tenants that do not use it | Progress is by tenant. A share names its 256 slowest, and has one time for the rest |
| The first cluster's marks must be copied too | Rejections, former retentions, samplings and recoveries are in the document |
| A wiped cluster at the same URL must not empty the standby | Each request names the cluster's ID. A tenant is deleted only if that catalog has a later generation of its name, and never for its absence |
| The standby's limits must not drop copied points | They bypass the intake |

## What we had not foreseen

- **The preferred half of a pair follows from the cluster's seed.** A restore may prefer the other, and a standby would have answered differently for half of all tenants. A copy now hashes its series with its original's seed, for good.
- **A restored tenant has no alerts, and a promoted one has.** The hole after a restore dropped every breach that lacking points could start, which would have resolved an open `absent` alert and paged it again. An alert that came with the tenant now lasts through the hole. So one that really ends there is resolved up to a retry horizon late.
- **Two clusters could both yield,** if the old one was promoted again while a request to yield was on its way. Each promotion raises a term, and a tenant yields only to a higher one.
- **A tap that kept 15 s never let the stand-in catch up.** Catching up reads at least a minute, which took about 25 s. By then the tap had moved on, and it began again, at a lag of 20 to 33 s. No small test showed that. A tap now keeps what its slowest reader lacks, within a 32nd of the node's memory.

## What a second tester found

All of it showed on two single nodes, and has a test in `test/cluster/regions_marks_slow_test.go` that failed before.

| Fault | Now |
|---|---|
| **Lost points.** An old cluster that had deleted series during the cut is emptied when it follows. Told to follow within the 12 s before the gap is filled, it emptied itself first. The new cluster then filled in nothing, and ended the mark | It waits until the other's gap has ended |
| **Lost points.** A first cluster that came back with an older disk counted fewer deletions than the standby, which emptied the tenant to match, with the only copy of the newer points | The standby stops, and asks for `promote` or a deletion |
| A cut-off standby gave its own watermark, which goes on with its clock, in `/api/v1/watermark` and in all answers that did not reach beyond the copy | It gives the copied one |
| Remote read, rules, alerts, silences, metadata and exemplars said nothing | Marked, or refused where there is no place for a mark |
| A record of `sum_over_time(x[1h])` is short for an hour after the gap, but warned only up to the end of the wait, only if named exactly, and only in the promoted cluster | The mark lasts as far as the rule reaches, through other rules too. It is copied with the tenant, so it outlasts going back |
| A tenant that was made during the cut had complete, empty answers after the promotion | Unknown names are marked, as after a recovery of the catalog |
| **A lost page.** An `--alertmanager` is known by its place, so a standby took its own for one that had the open pages. An alert that ended before the next repeat reached it only as resolved, though the old one may have died within its `group_wait` | Deliveries of the last five minutes to such an Alertmanager are left out of the copy, and made again. A shared one takes that as a repeat |

We weighed leaving records unmarked when the gap is filled before the rules' wait ends, as in a planned promotion. But early passes record during the wait, and we could not show that they miss nothing, so every promotion marks them.

With a real Alertmanager for both clusters and the first one killed, an open alert did not page again, a breach of half a second just before the kill paged once, and so did a host that died afterwards. The `--from-token` was in no answer of the 88 GET routes, no log at level debug, no backup and no bucket.

## Lag and cost

The stand-in: 1,000 tenants, 5 million series, 300,000 points a second, 15,000 rules and 50 queries a second, on six nodes with 512 partitions. The standby had three nodes and 64 partitions, behind a proxy that added 80 ms to each round trip. All shared 14 cores of a crowded machine. In one run, following was stopped and begun three times, and each figure is from 15 s. The lag is `lag_seconds`, asked ten times a second.

| | First cluster's cores without, and with | More | Standby's cores | Lag p50, s | p99 |
|---|---|---|---|---|---|
| 1 | 2.94, 3.05 | 4% | 1.33 | 1.7 | 2.2 |
| 2 | 2.74, 3.67 | 34% | 1.56 | 1.9 | 5.5 |
| 3 | 3.42, 3.73 | 9% | 1.76 | 1.9 | 2.4 |
| Aim | | under 15% | | | under 5 |

So two of three met both aims, and the means differ by 15%. The machine's noise is as large as the effect. In one node's profile during the first, serving the taps was 7% of its time, of which half was looking up labels. In the second and third "without", taps were still open and being written. The run was ended before the benchmark could judge its pages.

The first copy, of about three minutes of points, took 80 s. **Catching up after a stop of 17 s took 55 s,** since a new reader has no cursor and reads a minute more than it lacks. A share whose leader changes pays that too. Cursors in the catalog would spare it.

## What is left

- **Moving a tenant is not built.** Following and promoting a tenant while both clusters are up comes close: the old one yields within a second, and the gap is filled about 15 s later. A move would yield first and promote last, so that there is no gap and no second page, and the old cluster would have to pass on writes and queries.
- What rules record from the gap is not evaluated again once that is filled. Answers are marked, [also once the rule has gone](bugs/w1200-a-deleted-rules-records-lose-a-promotions-mark.md).
- A first cluster that has gone back without a deletion is not noticed, and the standby has more than it. One that has lost a deletion [is](bugs/w1201-a-standby-misses-deletions-after-the-first-cluster-has-gone-back.md).
- No test in CI promotes with a real Alertmanager, and none has run on more than one machine.
