# A request that would fill a small node

`TestARequestThatWouldFillASmallNodeIsRefused` in `test/cluster` demanded 413 for a valid request of 150,000 series at a node with 128 MiB. Senders drop what gets 413, which is [A74](../bugs/a74-an-expired-token-or-a-small-nodes.md).

Such a request is now stored in parts, and `TestASmallNodeTakesALargeRequestInParts` counts the points of one as long. The old test has a body that is larger than the node's allowance by itself. It still demands a 413 that names `--memory`. It now also checks that nothing is stored.

## The second reader's verdict

An outside test of the fixes to the intake read an earlier form, which wanted 503, and found it narrower. The old input was in neither test, and earlier tries could get any status. The test now judges the first try. The old input is in `TestMoreSeriesThanASmallNodeCanHoldGetARefusalThatCanBeRetried`. That wants the 503 which such a request gets at its first try, which creates series. [Its retries end in 413](../bugs/t1183-a-request-that-never-fits-held-alerts.md). Nobody has read these mends.

A later outside test read it again. For its new input the test is stricter than the old one: it judges the first try, forbids `Retry-After`, and checks that nothing is stored. For the old input the tests are weaker than 0.3.0's, which wanted 413 at once: `TestRetriesOfMoreSeriesThanASmallNodeCanHoldComeToAnEnd` tries every 100 ms, allows any status before the first 413, and never checks that alerts go on. It should bound the number of tries and have more sizes, since 110,000 or 130,000 new series in line protocol got 503 on each of 18 tries at a real node, and held an alert for all of 170 s (T1425).

Both tests of the old input are since replaced by `TestMoreSeriesThanASmallNodeCanHoldAreNeverAskedToWaitForMemory`. It wants 413, forbids a first 503 for memory, and has 130,000 lines too.

A second reader finds that the test which wanted 503 was wrong, since it required the retries that held alerts, and that the new one is stricter than the two that it replaces. It is still less strict than 0.3.0's, which wanted 413 at the first try: any first answer without `memory:` passes, even a 204 or a 500, and later tries may get 503 for memory until one gets 413. It should allow only a timeout, and check that at every try.

## What changed after that verdict

A later reader, who went through these pages for verdicts that were still owed, found that the last one had not been acted on. Now every try before the 413 must get 503, and not for memory.
That is stricter than before, by reading, and still allows a 503 that 0.3.0's test did not. It passed 24 runs of 24, of which 18 shared one core with one or two other copies. It was not seen to fail.

Another reader checked that change, by reading. **It is stricter:** it has the same time limit, judges every try, and no longer lets a 204 or a 500 pass.
