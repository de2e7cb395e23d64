# X5: a tenant's writes of 111 bytes froze every watermark

Area: Tenants, strangers and overload

## How it showed

Each request was 1 MiB of bad lines under zstd. With 400 clients, the node sent no heartbeat, and a tenant on the other two nodes was frozen for all 30 s.

## The cause

A write is admitted by an estimate from its compressed size, and these have no points for a rate limit to count. So 400 were decoded at once. Go shares the processors evenly between goroutines, which left the heartbeats one part in 400.

## The fix

Decompressing and decoding now have a queue of their own. A tenant decodes one request for each core, and all tenants together twice that. Each is charged the time that it took, and the tenant that has lately used least goes first. That holds for any input, so it needs no estimate.

We did not stop a request after 1,000 bad lines. That would lose the good lines after them, and mend only this one format.

## The tests

`TestATenantDecodesOneRequestForEachCoreAtATime` in `intake` failed without the fix. `TestOnlyAFewWritesDecodeAtOnceAndNoTenantHasAllThePlaces` is in `scheduler`, and the slow test `TestAFloodOfBadLinesHoldsNoOtherTenant` floods a real node. In the first case, run again, the other tenant's watermark stayed within 0.9 s, and none of its 60 writes failed.

## What it cost

Every write takes one more lock, twice. Its wait here counts towards the 4 seconds in which it must start.

## What failed first

Nothing.

## How it was attacked

We looked for decoding outside the queue. That of an interrupted body still is, and is bounded at 64 KiB.

A second reader ran the first case again on real processes, and it passed, with its limits on real time. They tried no other route.
