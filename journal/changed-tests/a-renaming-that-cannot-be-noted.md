# A renaming that cannot be noted

Two tests in `test/cluster` wanted 202 from a node without the catalog, for the flush in which an Agent renames its series. That answer was the cause of [W2102](../bugs/w2102-a-late-part-of-an-unannounced-flush.md).

| Test | Now |
|---|---|
| `TestALatePartOfAnUnannouncedFlushDoublesNoSumWithoutTheCatalog` | Both requests of that flush get 503. The sums are the same, without any retry, and the next flush gets 202 |
| `TestALatePartOfAnUnannouncedFlushDoublesNoSumThoughOnlyItsNodeHasTheCatalog` | It was marked. The first request gets 503, and is sent again after the second. The sum is the one that it wanted |

## The second reader's verdict

None yet.
