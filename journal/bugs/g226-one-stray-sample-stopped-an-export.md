# G226: one sample that was stored apart had a tenant's export retry without end

Area: Tenants, strangers and overload

An outside test of b448b4f7 found it. No release had it.

## How it showed

An old process flushed once after its successor had begun. `tidemark export` then printed `trying again: incomplete: several senders write one series`, and did not end.

## The cause

Remote read has no room for a mark, and answered 503, which the export takes for a passing fault.

## The fix

Remote read answers 422, since asking again cannot help. An export then copies that part twice, without the second writers and with only those, whose label makes them second writers again in an import. Reading both into one block failed, because a block wants its series in order.

## The test

`TestAnExportAndItsImportKeepASecondWriterApart` in `test/cluster`.
