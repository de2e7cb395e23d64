# A renaming that cannot be noted

Two tests in `test/cluster` wanted 202 from a node without the catalog, for the flush in which an Agent renames its series. That answer was the cause of [W2102](../bugs/w2102-a-late-part-of-an-unannounced-flush.md).

| Test | Now |
|---|---|
| `TestALatePartOfAnUnannouncedFlushDoublesNoSumWithoutTheCatalog` | Both requests of that flush get 503. The sums are the same, without any retry, and the next flush gets 202 |
| `TestALatePartOfAnUnannouncedFlushDoublesNoSumThoughOnlyItsNodeHasTheCatalog` | It was marked. The first request gets 503, and is sent again after the second. The sum is the one that it wanted |

## The second reader's verdict

By reading, the first test is as strict about the sums, and **the second is not as strict** as its marked form.

The first wants the same two sums, and the 503 must name its cause. Its second request has lost the count `orders`, which it never read.

The second wanted the right sum with no retry, and never got it. It now asks only after the retry. So nothing checks the time between the two, in which the sum can still be doubled. Neither test shows that the refusal holds the tenant's alerts meanwhile. The retry goes only to the healthy node, and never again to the one that is cut off.
