# A44: a panic in applying the log stops every replica's node

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**A part of this bug is open.** It was one of our known limits, and a review of those listed it as a bug. No input is known that sets it off.

## Known issue

If a bug in saving or opening a snapshot halts all replicas of a partition that has logged over 128 MiB since its last snapshot, their nodes cannot trim the write-ahead log, and refuse other partitions' writes too once it reaches 4 GiB. Nothing is lost. Act on `TidemarkReplicaHalted` before then.

## How it showed

By reading, and then with a planted panic. Every replica applies the same entry, and again after each start, so all of a partition's nodes would have stayed down.

## The cause

An error from `Apply` halted one replica, but a panic was not caught. **The rule:** a panic in a state machine stops that replica alone, and no replica goes on from a state that the others may not have.

## The fix

A panic in opening a machine, applying an entry, or capturing or encoding a snapshot now halts the replica. It keeps its log and its last snapshot, and still votes. The machine is closed unsaved, and a panic in closing it is only logged.
A replica that alone has panicked copies another's snapshot. If all have, a release without the bug applies the entry.

A shard and a tenant's index now release their locks by `defer`. Otherwise the halted shard could not have been closed, and the tenant's other partitions, which share the index, would have hung.

| Option | Why not |
|---|---|
| Skip the entry, or the one batch | It may be half applied, and a panic may depend on one replica's memory. Replicas would drift in silence. |
| Treat the replica as damaged | A damaged one gives up its log when space is short. If all are struck, that log is the only copy. |

The first try had that second mistake in one place: a snapshot whose opening panicked was erased, and rebuilt from the log. The test showed it.

All of a node's partitions share one write-ahead log, which is trimmed from its start. So a halted replica's entries are *carried forward* (`multiraft/core/carry.go`): read back, and written again to the newest segment.
They are ordinary records, which the last release reads too. Each replaces the log from its first entry on, so all go into one group commit, which is on disk whole or not at all.

That group commit passes through memory, so one replica may carry a 32nd of the log's limit, and all together a quarter. One very busy partition can have more.
If an entry has halted it, it is then *salvaged* (`multiraft/core/salvage.go`): a fresh machine that serves nobody replays the entries before that one, and is saved as an ordinary snapshot. What is left to carry is the fatal entry, and the few behind it.

## What is left

A replica that cannot be saved or opened, or has forked, cannot be salvaged. Nor can one whose members changed after the fatal entry.
The fix for those is a file of their own. That is a new format, which recovery and followers that catch up must read, and it is not built. Letting the log grow beyond its limit instead would make the restart with the mended release take hours.

A kill for memory still sets aside only seals and merges. The log cannot be set aside, since what it holds is acknowledged.

## What it costs

A deferred call for each entry, and for each hold of a shard's lock, which we did not measure. A halted replica's entries are written once more each time the log turns over. No format changes.

## The tests

`TestAPanicInAMachineHaltsOnlyItsGroupAndLosesNothing` and `TestAReplicaThatAlonePanicsDoesNotDrift` in `multiraft`, and `TestAShardCanBeClosedAfterAnAppendHasPanicked` in `shard`.
`TestOtherGroupsGoOnWritingHoweverLongOneIsHalted` cuts the power around the carrying, and then reads every entry with the bug gone. `TestOtherGroupsGoOnWritingBesideAHaltedOneWithALargeLog` does so around the salvage, and had been marked. `TestOtherGroupsGoOnWritingBesideALargeLogThatCannotBeSaved` is marked as expected to fail.
