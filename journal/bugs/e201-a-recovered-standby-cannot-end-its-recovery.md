# E201: a standby that has been recovered cannot end its recovery, and stops copying at the next deletion

Area: Joining, replacing and recovering

Harm: Crashes and hangs

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A standby that has been recovered cannot end its recovery, and stops copying at the next deletion. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang
- **Takes:** an ordinary fault: the standby loses most of its disks
- **Promise:** "After a cut of any length, or a failure on either side, the standby catches up by itself" (docs/regions.md, F3). `loss_accepted_until` ends a recovery (docs/backup.md).
- **Shown:** 3 of 3 runs. The control, whose nodes are only restarted, passes.

After `recover`, the standby copies again, and its answers are marked for the recovery. Neither command that Tidemark names ends that:

- `tenant set _default loss_accepted_until=...`, which `recover` prints, exits with 0 and has no lasting effect.
- `tenant set shop loss_accepted_until=...`, which `status` prints, gets 400, "this cluster is a standby".

The next deletion at the first cluster is refused at the standby, since "the recovery is still open". From then on *as of* stands still.

Setting `loss_accepted_until` at the *first* cluster frees it. Nothing says so, and that also accepts the first cluster's own losses.

## The cause

Sure. The acceptance is a setting, and a copy's settings are the first cluster's: `refuseEditOfStandby`, `share.mirrorCommon` and `overridesFor`. `share.delete` goes through `AdmitDeletion`, which heeds the standby's own recovery.

## The same mistake elsewhere

By the code, nothing copies again what a standby's partition has lost behind its catalog's *as of*, as after `--reset`, although the first cluster has it. An acceptance at the first cluster then ends the only mark.

Treat a loss at a standby as `Restart` does: copy the tenant from the beginning, and end the recovery when that is done.
