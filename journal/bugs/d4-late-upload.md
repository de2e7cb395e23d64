# D4: a backup that was killed and run again said success, and could not be restored

Area: Storage, backups and imports

## How it showed

The server completed the killed run's upload after the second run's. The restore stopped with "it is damaged".

## The cause

Each attempt wrote a partition's archive to the same name.

## The fix

From cluster version 3 each attempt puts a random tag in the name, and the manifest records it. Aborting unfinished uploads first would need more rights, and cannot stop a completion that is under way.

## The tests

`TestABackupThatWasKilledAndRunAgainCanBeRestored` is the first case, on real processes. It fails with the program from before the fix.

## What it cost

Earlier releases cannot restore such a backup, so below version 3 the names stay as they were. A killed run's files stay beside the second run's.

## What failed first

Nothing.

## How it was attacked

By reading, the manifest still has one name. If the killed run's lands late, the backup is that run's, which is whole but older. That is why its files are not deleted.

A second reader ran the first case again as it was written, and it passed. The late manifest gave a short restore with status 0 on real processes. That is [D11](d11-late-manifest.md), which is fixed.
