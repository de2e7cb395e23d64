# G344: one overlap of two processes made `rules replay` fail for good

Area: Storage, backups and imports

## How it showed

An outside test of 5805f5d4 found it. No release had it. A replaced process exported once more after its successor had begun. `rules replay --record` over that time then printed nothing for two minutes, and exited with 1. It had recorded nothing, also for a rule that reads another metric.

## The cause

A replay asks for complete answers, and takes a 503 for passing. The mark for a second writer never passes. [G226](g226-one-stray-sample-stopped-an-export.md) was the same for an export.

## The fix

If that mark is the only one, the replay takes the answer, since the ruler goes by the same. It shows the warning, and exits with 3.

Two refusals stay, each of which names its remedy. An export of such a sample needs a `ha_replica_label`. And a record that is marked as short is neither exported nor replayed over until that is accepted.

## The test

`TestAReplayGoesOnPastASecondWriter`.
