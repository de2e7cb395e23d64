# E508: two senders still mix in one series

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

The first switch between two senders of one series stays mixed, so a rate spikes once, with a warning when the first sender has returned. They mix without a warning if each turn lasts over five minutes, if their turns are over 20 minutes apart, or if they send gauges and differ only in starts that are whole seconds apart.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** S12, S14
- **Source:** `journal/one-writer.md`, "What is left"; Y640

## What has been fixed

A writer that returns is [stored apart](../second-writers-apart.md) at once, where three switches used to pass. A failover mixes nothing more, since the new leader finds the half. `TestTwoWritersAtOnePaceMixOnlyAtTheFirstSwitch` and `TestWritersThatRunAtOnceAreStoredApartAndAnswersWarn` in `internal/intake` show both.

Turns that are over five minutes apart are parted at the fourth switch. We had thought that this would take a contest for every restarted series for hours. But a contest need last only until its holder has written for five minutes, which an ordinary successor soon has. `TestWritersThatTakeSlowTurnsAreStoredApart` shows it. The read then mixed them again, since it took each turn for a survivor's takeover: `TestARateKeepsToOneOfTwoWritersThatTakeSlowTurns` in `internal/query`.

## What is left

| Case | Why |
|---|---|
| The first switch | Until the first writer returns, it has the same evidence as a restart. Rules would have to wait at every restart, and stored samples would have to move. `TestTheFirstSwitchBetweenWritersIsNotMixed` is marked as expected to fail |
| Turns of over five minutes each | They are deployments and rollbacks, by all that is sent |
| Turns over 20 minutes apart | The series has been idle, and its leader has forgotten its writer |
| Starts that are whole seconds apart | [One sender's may be too](g340-a-wobbling-start-made-many-writers.md) |

Older tenants' versions of a library in a split batch were not looked at again.
