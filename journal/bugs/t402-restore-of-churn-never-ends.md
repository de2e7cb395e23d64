# T402: a backup with churn could not be restored into a cluster of the size that it came from

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs of the script on real processes, and 3 of 3 variants; the control, with the same points in lasting series, passed 1 of 1.

1. A tenant has 150,000 series, which are replaced daily, as those of pods are. After ten days it is backed up, in 61 MiB.
2. Restore that into a node of 256 MiB, which has room for about a million active series.

Expected: exit 0, however slowly.

Got: exit 1 after five to six minutes, with `memory: a node is using 196 of the 256 MiB`. One metric had 28% and 51% of its points. Rules and pagers are loaded last, so no tenant has any, not even a neighbour with one series. The tenant's live senders mostly get 503 for a new series meanwhile.

Running it again does not help. Nine attempts in a row failed over 47 minutes, and the node stayed at 1.10 of 1.5 million series.

The script's source is larger only to save time. In one variant the source had 256 MiB too, and took 1.5 million series over 24 minutes, as the earlier ones fell idle. Its backup failed in the same way. So did 3 million series into 512 MiB.

A restore thus needs memory for every series of the whole retention, while docs/capacity.md sizes a cluster by the active ones. The fine print warns only of `max_series`.

## The cause

By reading, and it fits the numbers. Three things meet:
- A restored series is active for 20 minutes from its arrival, however old its points are.
- `retryTimeout` in internal/backup/retry.go gives up after 5 minutes. `import` has 30 for just this reason (internal/transfer/cluster.go).
- A restore notes no progress. The next attempt sends the same series first, which keeps them active.

## The fix so far

*A restore waits for what passes by itself.* A refusal for memory is now tried again for up to an hour, which is twice the time in which restored series leave memory, and the command says why it waits. Any other outage still ends it after five minutes.

Such a restore takes half an hour for each time that it fills the memory, and its rules come last. That live senders' new series get 503 meanwhile is what is left of [T641](t641-restored-history-shuts-out-live-series.md), whose page says why history does not leave sooner.

## The test

`TestARestoreWaitsUntilEarlierSeriesHaveLeftMemory` in `internal/backup`, in simulated time. `TestARestoreThatWaitsForMemoryLoadsTheRulesOfATenantThatIsWhole` in `test/cluster` is marked as expected to fail.

## Whether it ends

The steps above were run twice on a busy machine. With a build whose series fall idle after one minute in place of 20, the restore exited with 0 after 11 minutes, with all 1,500,001 points and the rules. With the real build it had stored 524,000 points after 21 minutes, went on as the first series fell idle, and had 774,000 after 25, when we stopped it. So it probably takes well over an hour, but no restore of this size has been run to its end with the real build.

## The second fix

[History is not active,](../history-is-not-active.md) and leaves memory as fast as it comes. The steps above now end with 0 after 32 s.

A restore also goes through its files twice. The first round puts off every tenant that needs more than one request for a partition, or that a node refuses for memory, and the others get their rules before the second. `TestARestoreThatWaitsForMemoryLoadsTheRulesOfATenantThatIsWhole` has lost its mark. Tenants with more than about 2 MB of requests in a partition still get their rules together, at the end.
