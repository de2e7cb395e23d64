# F1090: a restore brought back a retention rule, which then deleted the cluster's points

Area: Storage, backups and imports

## How it showed

A tenant had a retention rule of two hours when a backup was taken. It removed the rule, and wrote a point for each of 48 hours. Restoring the backup on top exited with 0, and eight seconds later two points were left. The bug was in no release.

## The cause

A backup's settings replace the cluster's. The restore made an exception for `retention_days`, since a shorter one deletes points, but none for the newer `retention_rules`.
Restoring one tenant also removed an empty list by which it had opted out of the default rules.

## The fix

A tenant that is there already gets only the rules that both it and the backup have, with the greater hours. So a mistaken rule still goes with a restore, and none comes.
The same holds for the defaults once the cluster has a tenant. A rule may be there for privacy, so the restore names each one that it leaves out, and exits with 3.

That also happens in a new cluster whose senders have created the tenant just before. We could have asked whether any point is old enough to be deleted, but for the defaults that is a query of every tenant.

`TestARestoreBringsBackNoRetentionRuleThatWouldDeletePoints` has each case.

A removed drop rule came back in the same way, and live series were then dropped with 2xx. A tenant that is there now keeps its `metric_relabel_configs`, and the restore prints the backup's if they differ: see `TestARestoreBringsBackNoRuleThatWouldDropLiveSeries`.
