# Tests of restores that have no gap

Since [E503](../bugs/e503-a-restored-cluster-is-short-and-complete.md), a restore into another cluster marks the answers about the time since the backup. Some fifty tests, `tidemark-lab verify` and four of the promise check's restores require complete answers from such a cluster. They now give `restore --no-gap`, and require all that they did.
`TestAnIncrementalBackupCopiesOnlyNewBlocks` also accepts the loss that its first, failed restore has marked. The mark itself has its own tests, which that page names.

## The second reader's verdict

As strict: every hunk only adds the flag. The incremental backup's test was slightly weaker, and now requires the mark before it accepts the loss.
No check under load has the default restore. The reader tried a second restore, a standby, a held watermark and a newer tenant, and found a hole in the mark with each: G244 to G247.
