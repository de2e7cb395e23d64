# T1160: a restore deleted right records whose raw series a team had deleted

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to [T233](t233-records-of-lost-time.md) found it. No release had it.

After a recovery, a rule recorded `sum by (site) (orders)` from whole input. The team deleted the raw series of one site, and the operator restored. That site's 10 records were gone, which no backup had, and the restore exited with 0. A sender's points that fell exactly on the rule's windows went likewise.

## The cause

*A restore deletes or replaces only what it has proven to be wrong, and has the replacement for.* The mending took any difference from today's evaluation for such a proof.

## The fix

A series is replaced by what its rule gives only if the [survey](t233-records-of-lost-time.md#the-proof-that-the-second-fix-lacked) has reproduced it, and its input has lost no series since. Otherwise the restore names the metric, and exits with 3. That page has the other options, the cost, and the deletions during a restore that still go unnoticed.

## The test

`TestARestoreKeepsRecordsWhoseInputHasBeenDeleted` deletes before the restore, and while it loads. `TestARestoreNeitherRecordsWhatWasDeletedNorDeletesASendersPointOnAWindow` has the sender.
