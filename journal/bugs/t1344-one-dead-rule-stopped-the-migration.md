# T1344: one team's dead rule stopped the migration from b60e70b for all

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. One tenant had the rule `x[1m]`. The old program's restore failed at every try, and left other tenants without rules or limits.

## The cause

*A restore brings back whatever was stored.* The check of [T517](t517-a-rule-that-can-never-run.md), which no release had, spared only a request with `X-Tidemark-Verbatim`.

## The fix

It also spares b60e70b's restore, which is known as in [T235](t235-migration-renames-series.md): by its bare request, while the tenant has all six limits lifted. A group that this release cannot parse at all still stops that program, and `--tenant` gets the others in.

## The test

`TestAMigrationFromB60e70bKeepsSeriesNamesWithDefaultSettings` in `test/cluster`.
