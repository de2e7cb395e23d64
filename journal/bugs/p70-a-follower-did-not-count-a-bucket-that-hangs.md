# P70: a node that leads nothing did not count a bucket that hangs

Area: Storage, backups and imports

It came with the fix of [P66](p66-requests-that-were-called-off-counted-as-failures.md), and was in no release. No point or answer was affected.

## How it showed

Three real nodes with one partition sealed a block every ten seconds into an S3 server. Then one follower's connections to that server hung. After 60 s, its `tidemark_bucket_failures_total` was still 0, though the runbook sends the operator there.

## The cause

A follower reads its bucket as a witness, and those questions are called off once another replica has answered. Since the fix of P66 they are no failures.
Before it adopts a list of blocks, it looks for another replica's claim in its bucket. That read ran out of time, and so none came after it, but it had never been counted.

## The fix

`ConfirmShared` counts its reads as any other read of a record. An answer that there is no such claim is no failure ([D56](d56-a-healthy-bucket-counted-failures.md)).

## The test

`TestAFollowerCountsTheFailuresOfABucketThatHangs` in `internal/blockstore` fails without the fix. In the first case the follower then counted two failures within 30 s, and no node counted any while its bucket was healthy.

## What it cost

Nothing. `tidemark_bucket_requests_total` has those reads too.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and read the change, which leaves what `ConfirmShared` returns as it was. They ran no real nodes.
