# T648: a restore that stalled among its rule groups paged for series whose recorders it had yet to load

Area: Storage, backups and imports

## How it showed

A test of the operator's steps killed the command's node for 45 s while the groups were being loaded. An alert on the absence of a recorded series paged, though its input never stopped.

## The cause

*No rule pages from a half-restored state.* Groups were loaded by name, and each starts at once. `rules apply` did the same.

## The fix

Both go by `rules.LoadOrder`, which asks the ruler's own graph and puts each group after those whose output it reads.

## What else was considered

To hold all of a tenant's rules until the last is loaded would hold them for good if the command were killed.

## What it cost

The commands parse each group. Of groups that read each other, one still comes first.

## The tests

`TestGroupsAreLoadedAfterThoseWhoseOutputTheyRead`. It fails with the program of 1a1dfa2e.
