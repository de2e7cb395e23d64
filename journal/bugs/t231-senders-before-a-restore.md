# T231: a restore in the manual's order stored live series under two names

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools started a cluster, pointed the senders at it, and restored five seconds later. A pair's sum was then 120 for 40, an older tenant's OTLP sum was 80, and both were paged.

## The cause

*A restored tenant's series keep their names.* The first write creates the tenant with the new cluster's defaults. The restore then changed the settings that name series, and the series that had begun meanwhile went on counting for five minutes, and for good in ranges over that time.

## The fix that was undone

Commit 3ca25786 has it, and worked as follows.

Before it loads any history or rule, the restore reads such a tenant's series twice (`backup/misnamed.go`). It copies the points of each misnamed series to the right name, and only then deletes them.

The replica label gives the right name by the intake's own code. For the other settings the labels do not say which format a series came in, so a witness is needed: a series that stopped just as the same one began without the label, with an escaped one, or with fewer attributes. A metric of which any series goes on with the label is left alone.
A series that stopped and has no such successor gets a stale marker.

## What else was considered

A step for the settings alone, before the senders, mends nothing for whoever follows the manual that they have. Stale markers alone mend `sum(x)`, and leave `sum(rate(x[5m]))` of a pair doubled.
To move every series with `otel_scope_name` would rename those of a scraped exporter. To judge by timestamps whether a series went on after the change fails for a sender with a backlog, which all have after a disaster.

The first version only ended series under the two settings of OTLP's translation. Its test showed them beside the restored series' last point, 50 for 40. The second missed that a resource gets an `instance` for the attributes that it loses, which is now read from `target_info`.

## What that fix cost

A restore waits for 10 s, and if it finds suspects for a scrape interval and the lateness more. It reads the partitions of such tenants three times. Queries in that time see both names. Exemplars of the misnamed series are deleted. A target whose upgrade is not finalized refuses the deletion for a pair, and the restore exits with 3.

## Why it was undone

An outside test of the fix showed, before any release had it, that it destroyed right data. It ended series that nothing had renamed ([T843](t843-a-restore-ended-a-jobs-series.md)), doubled the past when it was stopped between copy and deletion ([T844](t844-a-half-done-renaming.md)), and merged another tenant's history ([T845](t845-a-restore-merged-old-series.md)). That is worse than this bug.

*A restore deletes or ends only what it has proven to be wrong, and has the replacement for. It is safe to interrupt and to run again, and it names what it has replaced.* Stored labels do not say which sender or setting made them, so a witness is a guess, and a copy and a deletion are two steps.

## The second fix

*A series that a setting has renamed ends where its successor begins.* The catalog keeps a tenant's former naming with the time of the change. For ten minutes each intake reads a live request by both, and writes a stale marker at the time of the new point into each former series that exists (`intake/renaming.go`). So only a sender's own next point ends its series, which rules out T843, and nothing is copied or deleted, which rules out T844 and T845. It works for any change of such a setting, also without a restore.

The restore waits up to 75 s for each half of a pair to send once more, before it loads any rule. It cannot tell, and does not wait, if the tenant has more series than one query may read.

It costs two fields in the catalog, from cluster version 10. For those ten minutes the tenant's requests are decoded three times, and are answered after a second write. If a sender that was not renamed shares a series with one that was, that series has gaps between its points for as long.

## What is left

The points from before the change keep their labels. A pair counts twice in that time, and so in a range that reaches back to it. Only a copy and a deletion could change that, with the risks above.

## The tests

`TestAChangeOfHowSeriesAreNamedDoublesNoSum` changes each setting under five kinds of sender, there and back, also through `_default` and across a restart. `TestSendersThatComeBeforeARestoreAreCountedOnce` compares every step with the source's, also those before the restore, and is marked as expected to fail. `TestSendersThatComeAfterTheirTenantsSettingsAreCountedOnce` does the same in the manual's order, and passes.

## The third fix

*No point is taken before the settings that name it.* `tidemark init --from BACKUP` founds the cluster closed, loads every tenant's settings and tokens, and then opens it. The mark is in the initial catalog, so no write can come between the founding and the closing, and a run that is killed leaves the cluster closed until the next. Senders get 503 meanwhile.
Where senders have tokens, a plain `restore` gives the same order, since [it loads the tokens after the settings](../restored-tokens.md).

A running cluster without tokens has acknowledged an early sender's points under the settings that it had, and they keep those labels. The restore names that tenant and exits with 3, as before.

`TestSendersThatComeBeforeARestoreAreCountedOnce` has lost its mark. Its senders now write from the start of the nodes, and it founds the cluster with `--from`. `TestAClusterFoundedFromABackupTakesNoPointBeforeItsSettings` has the interrupted run.
