# T405: two replicas that each meet one bad page both give up their whole shard, and the partition stops

Area: Tenants, strangers and overload

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs on real processes; the control, with one flipped bit, passed 1 of 1.

1. Three nodes have no bucket. Two of them each have one flipped bit, in different blocks that are days old. So each block has a good copy on the other.
2. The third node loses its disk. Writes go on.
3. Somebody queries a week. The third node is replaced by an empty one.

Expected: each replica fetches its bad block from the other.

Got: over two minutes later, every write to the partition still gets 503. Even a query of the last minutes has "no replica that can be read". Both logs point to `recover --reset`, which would delete all of the partition.

Refilling the empty node can do it without a query. It did in one run, with different pages of one block.

A restart of all nodes mended it, with nothing lost, in 7 of 7 further runs. The log does not suggest that. `--busy` ends with such a restart, and so exits 0.

## The cause

The query failed at one replica, and went on to the other. Each closed its machine without asking whether anybody could refill it, and a closed machine serves no snapshot. Short of space, both would also have given up their logs.

**The rule:** an open machine, and the log that it needs, are given up only for a whole, checked snapshot.

## The fix

A damaged machine is only paused (`multiraft/core/repair.go`). If no transfer is under way after 3 s, it goes on from where it stood, and only the reads that need the bad page fail.
It pauses again after a random 10 to 20 s, and twice as long after each failure, up to 43 minutes. So two damaged replicas pause at different times. A download keeps the files of its own that are sound, so each fetches from the other only what it lacks.

| Option | Why not |
|---|---|
| Fetch the one block, as the tester proposed | It does nothing for a replica's own files of the last hour, which can stop a partition in the same way. |
| Open the machine again, as a restart does | It would go back to its snapshot, under readers that have already waited for a later entry. |
| Go on applying during the transfer | The snapshot would be too old when it arrived. |

## What it costs

A replica that nobody can repair is out of service for each further try: 3 s, or as long as it takes to hash its files. A paused machine keeps its memory, and keeps the write-ahead log from being trimmed until its transfer ends. No format changes.

Repair goes by whole files. If every replica has a bad page in the same block, the partition serves all else, but gets no new replica until that block is [given up](../../docs/storage.md#giving-up-a-lost-block), as in [S9](s9-only-replica-taken-down.md).

## The tests

`TestTwoDamagedReplicasRepairEachOtherAndRefillAThird` and `TestReplicasThatNobodyCanRepairGoOnServingAndKeepTheirLog` in `multiraft` both failed without the fix. The tester's script passes.
