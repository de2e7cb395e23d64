# E508: two senders still mix in one series

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

Two senders that take turns over five minutes apart still mix in one series without a warning, so rates are wrong. The first switch between any two stays mixed too, with a warning once the first sender has returned.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** S12, S14
- **Source:** `journal/one-writer.md`, "What is left"; Y640

## What has been fixed

A writer that returns is [stored apart](../second-writers-apart.md) at once, where three switches used to pass. A failover mixes nothing more, since the new leader finds the half. `TestTwoWritersAtOnePaceMixOnlyAtTheFirstSwitch` and `TestWritersThatRunAtOnceAreStoredApartAndAnswersWarn` in `internal/intake` show both.

## What is left

The first switch has the same evidence as a restart. Slow turns have the same as a deployment, its rollback and further tries, and noticing them would take a contest for every restarted series for hours. `TestWritersThatTakeSlowTurnsAreNoticed` is marked as expected to fail. Older tenants' versions of a library in a split batch were not looked at again.
