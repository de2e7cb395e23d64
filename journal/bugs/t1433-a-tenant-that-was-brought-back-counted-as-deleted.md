# T1433: a tenant that 1a1dfa2e had brought back counted as deleted

Area: Joining, replacing and recovering

## How it showed

An outside test of the fixes to the operator's tools found it. On 1a1dfa2e a tenant was backed up, deleted and restored. After an upgrade and a recovery, a restore of that backup passed over the tenant, and exited with 0.

## The cause

The fix of T1340 knows that a tenant was brought back by the record of that restore, which cluster version 9 does not keep.

## Two histories

In one, the name's second tenant is the first, restored, and needs the backup's points. In the other it is a stranger, who must not get them. At version 9 both leave the same catalog, and the loss has taken the points.

## The fix

The restore names such a tenant as left out, says to give `--tenant` if it is wanted, and exits with 3. To load it could not be undone once a stranger had read it.

## What it cost

A second command. A name that really is a stranger's also makes a restore of so old a backup exit with 3.

## The test

`TestATenantThatMayBeAnotherIsNamedAsLeftOut` in `internal/backup`.

## The second reader's verdict

The argument holds, given that version 9 keeps no record of the restore: equal settings or rules prove nothing, since a stranger may be set up from the same files, and a backup has no tokens. Naming the tenant and exiting with 3 is safe in both histories, and one more command mends it.
