# Fine print: backups, and losing a majority

The constants and rare cases behind [the manual's page](../../docs/backup.md), whose headings these follow.

## Back up

For a bucket, which must exist, credentials come from `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`, `~/.aws/credentials` or the machine's role. They need the right to list the bucket, since S3 does not otherwise say that an object is missing. Without it a restore loads the backup, but exits with 3. Versity's S3 gateway has been tried; Amazon's S3 has not.

The cluster keeps running. The backup holds every point that was acknowledged before it began, and every tenant's settings, rules, dashboards, [pager](../../docs/pager.md) and silences. It is
about the size of one replica of each partition. The command reads from the nodes at the URLs that `tidemark node list` shows, tries another replica if one
fails, finds a file damaged, sends nothing for a minute or is of another cluster, and fails rather than leave a partition out. Whatever listens at a listed URL is sent the token, so use HTTPS where addresses are reused.
If neither a replica nor the bucket has a good copy of a block, the backup holds all the rest, names the block and exits with 3, until you [give the block up](../../docs/storage.md#giving-up-a-lost-block).
Each backup needs a place of its own. One that was interrupted may be run again in its place, and leaves files there that the manifest does not name.

## Incremental backups

    tidemark backup /backups/2027-01-02 --since 2027-01-01

This copies only the [blocks](../../docs/storage.md#blocks) that the earlier backup lacks, and the last hour. The earlier backup may be incremental too, and must be in the same folder, or under the same prefix.
If the new backup needs earlier ones beside it, the command prints which, and its manifest lists them. Keep those until you have taken a full backup again. Each day's data is copied once more, after its hourly blocks have been merged into one.
A new backup does not rely on an archive that has been deleted, or whose name another backup has taken. It does not read the others to check them; a restore does.

## One tenant

    tidemark backup --tenant team-a /backups/team-a-2027-01-01

This backup holds the points, settings, rules and dashboards of `team-a`, and nothing of any other tenant. `TIDEMARK_TENANT` has the same effect as the flag, so unset it for a full backup.
It needs an administrator's token like any other: the tenant's partitions are downloaded whole, four at a time, into the temporary folder, where the tenant's series are picked out and the rest is deleted.
The settings include the tenant's own `alertmanager_urls`, so check those for passwords before you hand the backup over. Restoring it leaves the cluster's defaults alone.

## Restore

The target is any running cluster, with any number of nodes and partitions, empty or not. The points are sent as backfill, so they delay no alerts and give way to
live traffic. They carry the header `X-Tidemark-Verbatim`, which needs the admin scope, so that what only a rule can write is taken too. Where the cluster has a point already, that one stays, and the restore says so if their values differ. A restore waits up to five minutes for a partition that is down. One that was interrupted is simply run again.
The catalog remembers what each tenant had at its latest recovery or restore. What has changed since then is an edit, and stays. The rest gives way to a later backup. In the cluster that was backed up, with no such event since, every difference is an edit.
A tenant that has nothing to do with the backup yet gets the backup's settings. It keeps a rule group, pager or dashboard that was saved after the backup began, and the restore then exits with 3. Until an upgrade from 0.3.0 is finalized, the catalog remembers neither restores nor blocks that were given up.
After a recovery, a dashboard that is missing always comes back, since it may have been lost. A tenant that has been deleted comes back whenever `--tenant` names it.

In another cluster, a tenant gets as its own each setting that it had from `_default`, if the defaults there differ. A setting that the cluster refuses is named, and the rest is loaded. A tenant which is there already keeps its partitions and its retention where those are greater.
Such a tenant, and the defaults of a cluster that has any tenant, get only the `retention_rules` whose `match` they have already, with the greater `hours`. The restore names the others, and exits with 3.
The rules delete nothing while the setting `restoring` is on, so after an interrupted restore they wait until it has been run again.

A restore names a change of the settings that name series if the tenant was there as it began, and has any series. It does not check that one of them is misnamed. A second run changes nothing, and so names nothing.

It exits with 1 if the cluster or the store stops answering. A read that stalls for a minute is taken up again where it stopped.

A tenant's limits do not apply to what a restore sends, and stay in force for its own senders. A restored series with no point in the last 20 minutes is [not active](../history-is-not-active.md), once the upgrade is finalized. If the active series fill a node's memory, the restore says so, and waits up to an hour at a time.

## From a cluster's bucket

The settings in the bucket include `alertmanager_urls`, with any passwords in them, and the pagers' configurations with their secrets.

The bucket is only read, and the points are sent as in any restore, eight partitions at a time through the temporary folder. The new cluster may use the same bucket, as it has another ID. If several clusters there have tenants, the command lists them for `--cluster-id`.
Afterwards you may delete the old cluster's folder, and its object under `catalogs/`. Points that were [set aside](../../docs/backup.md#samples-that-are-set-aside) are restored too. A tenant can delete nothing while it has such points.
So are the dashboards and silences that a partition lost in a recovery or a reset, and the newer version of a dashboard, unless that has since been changed or there is a silence with the same matchers.

A later tenant of a deleted name gets nothing of the earlier one. The bucket records that from [cluster version 2](../../docs/upgrading.md). What was saved before does not say whose it is, so such a tenant does not get it, and the restore says so and exits with 3.
With `--trust-reused-names` it gets the dashboards, the silences and each partition's newest list of blocks, which is the earlier tenant's if the partition was reset and has sealed nothing since. A cluster of version 1 can also leave a dashboard there that was deleted just before its partition changed leaders.

The restore also exits with 3 if the bucket lacks a block, a partition's list of blocks or its documents. A cluster that was lost in its first ten seconds has not saved those yet.

If a recovery, or a start from old disks, has changed any settings, rules or pagers, the bucket keeps the earlier ones as `catalogs/CLUSTER-before-recovery-N-HASH`, and a node logs that name. Give it as `--cluster-id` to restore those, and delete the object once you no longer want it.

## When a majority is gone for good

Deletions that the replica missed are repeated if another survivor knows of them, or if you choose them from the bucket. `recover` reads the bucket with which the node last ran, so give it the same credentials. If that cannot be reached, add `--without-bucket`, and make the deletions of that time again.

A [copy of the cluster](../../docs/storage.md#a-copy-of-a-cluster) may have put deletions there too, and to repeat those would destroy your data. So step 4 lists each deletion that only the bucket knows of, with its id, tenant, selectors and span. If there are any, step 5 changes nothing until you add `--repeat-deletions`, alike on each survivor. Give it `all` if no copy has ever run on that bucket, and otherwise `none` or the ids of your own.
The list notes a deletion whose node no survivor knows at that address, and all while the bucket has the object `CLUSTER/shared`. A copy at the very same addresses may leave neither sign. Keep the list, since `recover` does not show it again once it has revived the partitions, and the cluster removes those objects once it has run for a minute without `CLUSTER/shared`.

With a bucket, each partition also goes on from its [head](../../docs/storage.md#the-bucket). So it has every point that was sealed, and no point that was deleted, however far behind the survivor was. The reshardings and the new tenants that it missed come from the bucket too, those without their rules and pagers. Without a bucket, such a tenant gets empty answers until it is restored or written to. `recover` only reads the bucket, and checks each block that is new to the survivor. Once the nodes have started, the lost ones can seal nothing into it.

## Points that are set aside

A partition does not go on from its head after `--reset`, after `--without-bucket`, if you decline one of its deletions, if one of its blocks is lost or damaged, if its disk is from before another recovery or from the other side of a fork, or if it is simply started from old disks.
If the head then has points that the partition lacks, the leader sets them aside and logs that. They may include points that the partition had, in blocks which have since been merged.

If the bucket has lost the head too, nothing names the later blocks, and only a backup has their points. If you have started all nodes from old copies, and then recover from a newer disk, add `--without-bucket`.

Disks from before a recovery seal nothing, and their log says which object to rename if they are to go on after all.

## What a recovery marks

Each partition that is revived or reset records that in its log. Nothing tells which points it lost, and a backlog or a backfill may have had any timestamp. So every answer of its tenants that reaches back to ten minutes after the recovery, or further,
A tenant's own value, even an older one, hides that of `_default`. A time in the future also accepts the recoveries to come. Exemplars, descriptions, dashboards and silences are not marked.

A restore into another cluster, from a backup or from the bucket, brings the marks that the source had not accepted. It puts the recovery's time into each such tenant's `restored_loss_at`, and answers are marked as above, for all the tenant's partitions.
If that cluster's `_default` already accepts losses of that time, the tenant also gets a `loss_accepted_until` of its own, which is then the one to set. The marks come after the points, so run a restore to its end.
The bucket learns of a recovery within ten seconds, and no later than it gets any point that was sealed since. Backups of one tenant and buckets from before cluster version 6 record none.

## What pages after a recovery

Rules go by the points that are there. So an alert that began before the recovery may be due to lost points, or may have paged already. So may one that begins in its group's next two windows, within a minute.

- If it is over once its group has caught up, it is not sent, and **`TidemarkRecovered`** lists it. `ALERTS` has them all.
- If it still fires, it pages then, with the annotation `tidemark_recovered`. While the tenant waits for late data, that can take about eleven minutes.

## What is recorded after a recovery

A recording rule waits in every window that reads a time up to ten minutes after the recovery. A tenant with `skip_owed_windows`, and `rules skip`, give those windows up instead, which leaves a hole until a restore fills it.
A restore that brings an edit which the recovery had lost dates it to when it was made, so the owed windows get that text. Those before it may have had a text that is gone, so they keep what the restore brings and are not recorded again. If the group has been changed again since the recovery, that change stays, and counts from its own time.
Once the recovery has ended, a deletion that may select a rule's metric gets 503 until that rule has made up the time before the recovery.
A restore notes a tenant as restored only if all its points in the lists that are set aside were loaded, met another value in the cluster, or are beyond its retention. After one that left some out, ending the recovery takes `--discard`.

## A partition with nothing left

Answers are then [marked](../../docs/backup.md#what-a-recovery-marks). Restore a backup on top to fill in what it has. The partition's rule groups evaluate their windows again. Their old pages are [listed, and not repeated](../../docs/backup.md#what-pages-after-a-recovery).
If the cluster has a bucket, the partition's sealed points, dashboards and silences stay there, and [`restore --from-bucket`](../../docs/backup.md#from-a-clusters-bucket) into the same cluster brings them back.
