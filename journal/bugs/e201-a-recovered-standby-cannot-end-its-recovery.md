# E201: a standby that has been recovered cannot end its recovery, and stops copying at the next deletion

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang
- **Takes:** an ordinary fault: the standby loses most of its disks
- **Promise:** "After a cut of any length, or a failure on either side, the standby catches up by itself" (docs/regions.md, F3). `loss_accepted_until` ends a recovery (docs/backup.md).

After `recover`, the standby copies again, and its answers are marked for the recovery. Neither command that Tidemark names ends that:

- `tenant set _default loss_accepted_until=...`, which `recover` prints, exits with 0 and has no lasting effect.
- `tenant set shop loss_accepted_until=...`, which `status` prints, gets 400, "this cluster is a standby".

The next deletion at the first cluster is refused at the standby, since "the recovery is still open". From then on *as of* stands still.

Setting `loss_accepted_until` at the *first* cluster frees it. Nothing says so, and that also accepts the first cluster's own losses.

## The cause

As the code was at f5a61808:

The acceptance is a setting, and a copy's settings are the first cluster's: `refuseEditOfStandby`, `share.mirrorCommon` and `overridesFor`. `share.delete` goes through `AdmitDeletion`, which heeds the standby's own recovery.

## The fix

A loss at a standby has each tenant copied again from the beginning. The same change notes the loss as *mended*, since the tenant's answers are marked anyway until that copy is whole. A repeated deletion does not wait for the standby's recovery, and points that were set aside in its bucket are given up once the copy is current.

## The tests

`TestTwoRegionsEndAsOneThatNeverFails`, which recovers the standby from a node that is behind.
