# T405: two replicas that each meet one bad page both give up their whole shard, and the partition stops

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Two replicas that each meet one bad page both give up their whole shard, and the partition stops. It takes a rare combination. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs on real processes; the control, with one flipped bit, passed 1 of 1.

1. Three nodes have no bucket. Two of them each have one flipped bit, in different blocks that are days old. So each block has a good copy on the other.
2. The third node loses its disk. Writes go on.
3. Somebody queries a week. The third node is replaced by an empty one.

Expected: each replica fetches its bad block from the other.

Got: over two minutes later, every write to the partition still gets 503. Even a query of the last minutes has "no replica that can be read". Both logs point to `recover --reset`, which would delete all of the partition.

Refilling the empty node can do it without a query. It did in one run, with different pages of one block.

A restart of all nodes mended it, with nothing lost, in 7 of 7 further runs. The log does not suggest that. `--busy` ends with such a restart, and so exits 0.

## The cause, as the tester gave it

By reading, and it fits the logs. The query fails at one replica, and goes on to the other. Each calls `repair` in internal/multiraft/core/machine.go, which marks the whole machine as damaged without asking whether anybody can refill it. `canServeSnapshot` then refuses on both.

## The same mistake elsewhere, and a fix that would end its whole kind

S9 mended this only for a group's sole voter, and G22 only for reads that fail. A block never changes and has a hash, so fetch that one file and keep the machine open.

## What has been tried

No fix has been tried yet.
