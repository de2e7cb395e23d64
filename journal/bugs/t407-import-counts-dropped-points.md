# T407: `import` said "Copied" and exited with 0 for points that the tenant's relabelling had dropped

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools imported a Prometheus folder without its external label `env`, into a tenant that keeps only `env="prod"`. It printed `Copied 1,000 points.`, and none was stored.

## The cause

The import counted what it had read, and saw only the status of each write. *A command counts what was stored.* Points that got 400 were counted as copied too, by a restore as well.

## The fix

Both count by the receipts of [T141](t141-replay-counts-dropped-points.md). Each part that lost points says how many and why, is not noted as done, and makes the exit status 3.

## What else was considered

An import could pass the drop rules, as a restore does. But the series were a sender's, and a team that drops a metric for its size does not want its history either.

## What it cost

An import into a tenant that drops some of its series on purpose now exits with 3.

## The tests

`TestAnImportCountsThePointsThatWereStored` compares the count with a query, for dropped series, rejected ones and both in one request. It fails with the program of 1a1dfa2e.
