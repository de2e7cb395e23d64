# Rules owe the lost time

Date: 2027-01-10. Status: current.

## The problem

After a recovery, recording rules went on at once, and recorded the lost time without its points. The first value for a time stays, so the restore that came next could not put the right ones back ([T233](bugs/t233-records-of-lost-time.md)).

We tried twice to have the restore find the wrong records and replace them. The first try destroyed right records in three ways, and was undone. The second needed a proof for each series, took about 770 lines, and still left edited groups, rules that read themselves, native histograms and [T1348](bugs/t1348-a-bucket-defeats-the-mending.md) wrong. It also recorded a deleted metric again ([T1525](bugs/t1525-a-restore-records-a-deleted-metric-again.md)). It is at 9bd76629.

## The options

| Option | Verdict |
|---|---|
| Record, and mend at the restore | Built twice, as above |
| Skip the lost windows | By argument only. A survivor that lost nothing would get a hole, and long ranges would still be wrong afterwards |
| Owe the windows until the recovery ends | Built. We had ruled it out before, since alerts on recorded series then wait for an operator |

The last has a real cost. But such a page would rest on records that are known to be short, a notice says that it waits, and an operator who needs it sooner can accept the loss at once.

## The design

*Points that await a restore are late data.* A background query that reaches into an [open recovery](open-recoveries.md) says so, and a recording rule then owes its window, just as for a lost block. Lanes, revisions and the notice were all there. When the recovery ends, the ruler makes the windows up with its own code. Nothing is deleted or replaced, and the restored records stay since they were stored first.

Three things were not in the plan:

- **An edit in the lost time.** The survivor has the older text, and would record the owed windows by that, beside the backup's records of the newer text. A sum would double. So a restore dates such an edit to when it was made.
- **A deletion just after the acceptance.** It would take the restored records, and the rule would then write them again. So it gets 503 until that rule has passed the recovery.
- **The cost of waiting.** A lane that is behind tries 20 windows at once, then each rule by itself, and then an early pass. It now remembers which rules wait, until the setting changes or five minutes have passed.

| A group of three recording rules, every 10 s, on fake time | Queries in ten minutes |
|---|---|
| In health | 60 |
| Waiting, without that memory | 224 |
| Waiting, with it | 8 |

So a recording rule that waits asks less than in health. But there are up to twice as many lanes. [A second look](#a-second-look) measured that.

## Taking a rule up again

A replay and a restored group begin without the series of the window before, so they ended none ([T1520](bugs/t1520-a-replay-leaves-a-series-unended.md), [T1521](bugs/t1521-a-restore-leaves-records-unended.md)). To end all stored series that the first window lacks would also end a sender's, or another rule's of the same name. So a series counts as the rule's own only if the rule gives it at the time of its last point.

That misses a rule which was changed before the replay, and that is the usual reason for one. So a replay also ends a series whose last point is in the very window before, if no other rule has the name and nothing goes on with the series.

## The oracle

`TestALossThatIsRestoredOnlyDelaysRecords` plays a random history of edits, moves, elections and restarts twice. In one run points are missing for a while, and then come back. The records with their stale markers, and the pages with their starts and ends, must be equal.

## What is left

`ALERTS` is written without the lost points, since alerts on raw series go on. Of several lost edits of a group only the last is known, so the windows before it are left to the restored records ([U115](bugs/u115-two-lost-edits-double-some-records.md)).

## A second look

Somebody who had not written this tried it on real processes. With a backup or the bucket restored, the records had no hole but where no point had been saved. A group that was saved again before the restore doubled the lost time ([U114](bugs/u114-a-group-saved-again-doubled-the-lost-time.md)).

One node of four processors then had 30,000 tenants in 64 partitions, and was started from an old disk. Each tenant had no series and one group, every 30 s: a recording rule, an alert on its record and another alert. This is one run, on a busy machine.

| State | Cores | Memory in GB |
|---|---|---|
| Health | 0.8 | 1.5 |
| Eight minutes of waiting | 1.3 to 1.9, and 0.8 in the first minute | 2.1 to 2.4 from the second minute |
| Making that up | 2.3 to 2.6 | 2.2 to 2.4 |

So fewer queries for records do not make waiting cheaper than health. We put that down to the second lane, and did not trace it. The acceptance took 0.2 s, and 90 of 100 sampled tenants were current within two minutes of it.

`TidemarkAlertsDelayed` was posted only about 500 times a minute, since notices have a fixed part of a node. The last tenant of such a node would hear after an hour, so `tidemark status` is what tells the operator.
