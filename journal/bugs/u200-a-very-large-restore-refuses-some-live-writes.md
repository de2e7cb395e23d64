# U200: a restore of ten times a node's room makes it refuse some live writes

Area: Storage, backups and imports

**This bug is open.**

## Known issue

While a tenant gets back history with more series in one day than its nodes have room for, some of its live writes get 503 for memory, and are sent again. No test shows it yet.

## How it showed

`TestARestoreOfMoreSeriesThanFitIntoMemoryRefusesNoLiveSender` was run with 500,000 series a day for eight days, on a node of 128 MiB. The restore ended, and 278 of some 6,000 live writes of new series got 503. At least 44 of those came afterwards, during the test's last query, which was too large for that node. With 100,000 a day none does.

## The cause

By a profile, it is not the [history](../history-is-not-active.md) itself. To rule out an earlier value, each request is compared with the tenant's forgotten series of the same days. `shard.findForgotten` lists those, in memory that no budget counts, and a false match of 32 bits of an ID brings a search of them all.
