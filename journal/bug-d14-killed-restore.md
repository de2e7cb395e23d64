# D14: a restore that is killed leaves the limits lifted

**This bug is open.**

## How it shows

A restore that ends by `SIGKILL`, or loses its machine, leaves its tenants without write limits until it is run again. No data is lost.

## The cause

The command lifts the limits by changing the tenants' settings, and only the command puts them back.

## The test

`TestARestoreThatIsKilledLeavesNoLimitLifted` in `test/cluster`.

## What was tried

The fix of [S4](bug-s4-restore-stops-at-a-refusal.md) covers failures and interrupts. No more was tried. The plan is to exempt a restore's own requests from the limits, so that no setting changes.
