# S8: a backup took partitions from another cluster, and said that it succeeded

Area: Storage, backups and imports

## How it showed

One node of three was down, and an unrelated node listened on its port. The backup restored 738 of 1,000 points.

## The cause

Nothing checked who answered.

## The fix

Each archive comes with its cluster's ID, which must be that of the catalog. A node of an earlier release sends none, and is asked once for its catalog. A stranger's archive, or its refusal, only moves the backup on to the next replica. Nodes that are down are asked last, so their addresses are seldom tried at all.

## The tests

`TestABackupTakesNothingFromAnotherCluster` is the first case, on real processes. It fails with the program from before the fix. `TestAnArchiveIsTakenOnlyFromTheSameCluster` has a stranger that is asked first.

## What it cost

One more reading of the catalog. A stranger that is asked still sees the token, which only HTTPS can prevent.

## What failed first

Asking the nodes that are down last made the first test pass without the check, so the second test was added.

## How it was attacked

With a stranger that names its cluster, one that does not, and one that refuses the token.

A second reader ran the first case again as it was written, and it passed. The code was read, and nothing else was tried.
