# G343: a tenant whose restore has not ended answers short as complete

Area: Storage, backups and imports

## How it showed

An outside test of 5805f5d4 found it. After `init --from`, and after a restore was killed, a sum over yesterday was 0 and 116,291 of 240,000, and complete. `export` exited with 0, and `rules replay --record` recorded 96 for 200. f5a61808 does the same.

## The cause

Only the time after the backup was marked. What a restore had left out was marked in its last step, which a stopped one never reaches.

## The fix

A restore into another cluster marks each tenant's past before it loads a point, also with `--no-gap`. It ends the mark after that last step. Accepting the loss ends it too. A standby or a backup of such a tenant carries the mark on.

## The test

`TestATenantsAnswersAreMarkedUntilItsRestoreHasEnded`.
