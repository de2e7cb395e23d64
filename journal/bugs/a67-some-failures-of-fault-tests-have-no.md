# A67: some failures of fault tests have no known cause

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A write was refused with a majority; intakes and writes stood still with no fault; `grow-pause` saw no leaders; two seeds of the shard's simulation never ended. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

One of the failures, that replicas [could not fetch blocks that the log had named](../checking-the-promises.md#also-seen), is traced below. The others still need a test that shows them, and then a fix or two histories that leave the same evidence.

## The blocks that could not be fetched

We do not have that run's logs, so we read the code of its commit, eda6ddd, for the words that were reported, and played its two kinds of fault.

A leader names a block in the log as soon as it has built it, when no other replica has a copy. Its own copy is in a folder that is emptied at each start, until a snapshot takes it in.

| Fault | What a replica that fetches the block hears from the builder |
|---|---|
| A split, with the builder on the other side | That it is unreachable |
| A power cut between the log entry and the builder's next snapshot | `it has no copy`. The block has gone for good |

Those are the two messages, at the two moments at which they were seen. Neither loses a point. A replica gives up its own files only once it has all blocks of a list, and a leader that cannot get one goes back to the list that it serves, and seals the period again. That is why the failures stopped by themselves.

`TestABlockThatNoReplicaCanSendIsSealedAgain` in `internal/shard` plays both. It wants those messages, every point on both followers after a snapshot and a crash of their own, and a new block while the builder is still away. It passes on unchanged code, so nothing was mended.

Copying a block to a majority before naming it would silence the warning. It would make sealing wait for the slowest of two disks, and protect nothing that the replicas' own files do not.
