# D2: a node that was out of files exited when it trimmed its log

Area: Storage, backups and imports

## How it showed

Three nodes that took a snapshot every two seconds, and whose limit on open files often dropped to 10, ended 33 times in four minutes. Nothing was lost.

## The cause

After deleting a segment, `Trim` opens the folder to sync it. It took a failure to open the folder for a failed sync.

## The fix

`Trim` returns `ErrNoRoom`, as `Write` does, and the node tries again after its next group commit. The log remembers that a removal is not synced, and syncs it before it deletes another segment, so a power cut still leaves no gap.

## The tests

`TestANodeThatIsOutOfFilesWaitsToTrimItsLog` failed without the fix. It is the Go test that first showed the bug. The run on real processes was not repeated.

## What it cost

Nothing. The log stays longer while there is no descriptor.

## What failed first

Nothing.

## How it was attacked

The test keeps the shortage up for ten minutes, checks that trimming resumes, and then cuts the power.

A second reader ran the Go test again as it was written, and it passed. The code was read, and nothing else was tried.
