# A standby cluster that can take over

Date: 2027-01-10. Status: current.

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

**Points.** A replica that is asked gets a *tap*: it keeps in memory, for some seconds, the points that it applies. Without a reader the tap goes, and a write pays one atomic load. Labels are looked up when the tap is read. The standby writes the series as they were stored, with the halves of pairs apart and deltas as tallies. Storing is idempotent for all of those, so anything may be copied twice. A share reads all partitions, and so knows nothing of how tenants are placed or widened.

**Catching up** is the same for a first copy, a cut, a failover on either side and a tap that has overflowed. The replica catches up with its leader and opens a new tap. It then says how far back the tenant's writes since *as of* have reached, which shards know already for the cache of results, and sends all points from there on, from the head or from blocks. The log is never read, so its trimming does not matter.

**Deletions.** A partition of the standby mixes series from many of the first cluster's, so a deletion has no place in the order of its writes. The catalog of a followed cluster lists each tenant's latest deletions. The standby reads all taps beyond the end of one, deletes the same, and copies again what the selectors still match. *As of* stands still meanwhile. If the list has overflowed, it does that for all of the tenant's series.

**Settings, tokens, rules and the pager's configuration** go as one document for each tenant whenever its sum changes, and replace the standby's in one change of the catalog. **Alerts, open pages, silences, the notification log and dashboards** are read every few seconds, before the round's points, and replace the standby's after them.

**Promotion** is one change of the catalog, and needs nothing from the first cluster. Rules go on from the copied state. They wait for the senders as a [restored tenant's](restored-tokens.md) do, and the time from *through* on is a hole in which no alert starts for lack of points. Answers over it are marked until it is filled or `loss_accepted_until` covers it, and deletions wait as in an [open recovery](open-recoveries.md). Unlike there, recording rules do not wait: alerts on recorded series would be silent for as long as the region is gone.

**The old cluster** is asked, for as long as it takes, to *yield*. Its tenants then become a standby's without a source. The new cluster goes on copying points until the old one has been still for a while, and takes the mark away. `follow` at the old cluster then copies from the time of the split.

While both are up and cut apart, both page. Nothing can prevent that without a third party, and a page twice is better than none.
