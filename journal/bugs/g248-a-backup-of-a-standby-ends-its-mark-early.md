# G248: a backup of a standby, or of an open gap, ends its mark too early

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, by reading. A standby that is cut off, and a promoted tenant with an open gap, mark answers up to the present. What was restored from their backup was marked only up to a little after the cut or the promotion.

## The cause

A backup kept only one time of a tenant's region, and a restore took that for the time of a loss.

## The fix

The backup also says that the loss had no end, and a restore then dates it by the backup.

## The tests

`TestABackupOfAStandbyThatIsCutOffIsMarkedUpToItsOwnTime`.
