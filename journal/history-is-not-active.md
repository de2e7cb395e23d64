# History is not active

Date: 2027-01-10. Status: current.

## The problem

A series was active for 20 minutes from its arrival, however old its points. So a restore or an import needed `max_series` and memory for every series of the retention. A tenant with two pods had its next one refused ([T641](bugs/t641-restored-history-shuts-out-live-series.md)), and 1.5 million series had not got into a node of 256 MiB after 25 minutes ([T402](bugs/t402-restore-of-churn-never-ends.md)).

## The design

A series that backfill creates with no point in the last 20 minutes is *history*, until any other point comes. It is one bit of its record, which follows from the log: from cluster version 11 a backfill's batches have a tag of their own.

- History does not count towards `max_series`. The leader takes it for unknown if a write would make it active, so that write passes the limits of a new series. Without that, a tenant could backfill any number of series and then write to them.
- It has an eighth of a node's memory, at 1,000 bytes a series. A backfill waits while that is full.
- The leader logs a forget entry for all history once half of that share is used, and otherwise, once a shard has had no new history for 30 s, for what nothing has written in that time. Forgotten history counts as unsaved memory, which brings on the snapshot that evicts it.

A write in health pays one test of a flag in a record that it reads anyway, and one comparison with zero for each series.

## What else was considered

| Option | Why not |
|---|---|
| No bit: forget a series at the end of the batch that creates it | Ideal for a restore, which sends each series whole. A backfill that goes through time would create every series again for each request |
| Let history leave at the next seal | A seal waits for a pause of 15 s in the backfill, or for a very large period, and a small node is full before either |
| Every backfilled series is history, whatever its age | Any sender could pass `max_series` with the backfill header and current timestamps |

## What failed first

The first version had the share of memory, and also asked the usual question for new series. In the test with a node of 128 MiB, the tenant's live sender then got 503 at 84 MiB: "tenant shop is creating the most series". The history had made its tenant the culprit. It is now judged only against its own share.

Waiting whenever memory was tight and any history was left could have waited for ever, since a little forgotten history is not worth a snapshot. We saw that by reading. The wait now needs a third of the share.

Idle history was first forgotten every 10 s. A profile showed that each time, the next batch lists the IDs of all the tenant's forgotten series again, to rule out an earlier value. For a tenant with millions in a partition that would have left the restore no time, so only a quiet shard or a lack of room now brings a forget entry.

## The numbers

One run each, on a machine that many other tests shared:

| Restore | Before | Now |
|---|---|---|
| 1.5 million series into 256 MiB | 774,000 after 25 minutes | All in 32 s |
| 4 million series into 128 MiB, which is ten times its room, with a live sender of new series | Not run | All in about 6 minutes, and under 5% of the live writes got 503 ([U200](bugs/u200-a-very-large-restore-refuses-some-live-writes.md)) |

The larger restore first had 3.2 million series in after 9 minutes, and had all but stopped. A request's series were of all days, so each was compared with all that had been restored: 87% of the node's time. A restore now sends series in the order of their first days, which by itself let it end.

`TestOnlyWhatOldBackfillAloneHasWrittenIsHistory` compares a shard with a map over 50 random histories. `TestARestoreOfMoreSeriesThanFitIntoMemoryRefusesNoLiveSender` has real processes.

## A second look

Somebody who had not written this restored 20,000 ended series from a backup of 9bd76629 into three nodes, with a `max_series` of 400. A live sender had 200 series, half of them in the backup, and took up 80 more. It was never refused: not after all nodes were killed, nor after one got an empty disk and the restore ran again. Writes to 3,000 restored series stopped at 400. Counts were exact, also after a deletion.
