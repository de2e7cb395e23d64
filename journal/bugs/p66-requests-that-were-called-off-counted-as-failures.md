# P66: requests that a node called off counted as failures of a healthy bucket

Area: Storage, backups and imports

## How it showed

In an attack on the fix of [D56](d56-a-healthy-bucket-counted-failures.md). Three real nodes sealed a block every ten seconds into an S3 server that had no fault. After 70 s, 143 of their 980 reads had counted in `tidemark_bucket_failures_total`, and the count kept rising.
With a folder for a bucket it stayed at 0, since a folder answers at once and takes no notice of a caller that has gone. No point or answer was affected, but the runbook sends the operator to that metric, and an alert on it would have paged for nothing.

## The cause

A replica asks all the others whether they see a block in their buckets, and hangs up on the rest once it has the answer that it needs. Their reads then end with "context canceled", and every error counted.
A build that logged each failure found no other kind.

## The fix

A request whose context has been cancelled counts as a request, and not as a failure. One that runs out of time still counts, so a bucket that hangs is still seen.
It is the context that tells, and not the error, because Go's HTTP client returns whatever cause the caller gave.

## The test

`TestARequestThatIsCalledOffIsNoFailureOfTheBucket` in `internal/blockstore` fails without the fix. It calls off each kind of request, and lets each run out of time.

The first case then counted no failure in over 7,500 reads, through deletions, a resharding, 300 queries that hung up, and a restart. Once the bucket was taken away, reads, writes and listings all counted.

## What it cost

A request that fails by itself just as its caller gives up is not counted.

## What failed first

Nothing.

## How it was attacked

A second reader made the connections of real nodes to an S3 server hang, for one node and for all three. Each node that led a partition counted a failure within 30 s, from its own writes or listings, and none counted any before.
A node that led none counted nothing in 60 s, since all its counted requests were called off. That was [P70](p70-a-follower-did-not-count-a-bucket-that-hangs.md).
