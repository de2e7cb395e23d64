# Disks that forget, and replicas that start over

Date: 2027-01-01. Status: current, but the clues by which a lone or empty node deduced its past have been replaced by [`tidemark init`](founding.md).

**Problem.** Raft is safe only if a replica keeps its promises. In a prototype, a wiped node that kept its ID voted, and a committed entry vanished. An empty disk is easy, since
the ID lives on the disk. That leaves a disk restored from an old copy, a log whose last write was damaged, and a replica that is deleted and later wanted again.

## An old disk

An old copy has the right ID, and nothing on it says that it is old. Only its peers can know. They could remember its last index in each group, but that would be 256 numbers to send and save.

One number is enough, the node's *progress*: how many of its writes to the log have had a vote or an entry in them. It goes with every message, and peers save it with their own next write, or within a second.
A starting node says what its progress was when it started. A peer that remembers more ignores it and tells it so, and the node [gives up its identity](membership.md). Otherwise the peer *vouches* for it.
A node takes no part in a group until all its neighbours have vouched for it, or after 1.5 s a majority of that group.

The log's byte offset was the first candidate for that number. It won't do: a stale node writes a little at every start, and could creep past what its peers remember.

The same number settles what the log can't. A bad last batch is normally a torn write. If it had been synced and was damaged later, the peers have heard of it.

The limit: if the only peer that knew is down too, nobody can object.

## A disk from before the cluster grew

A copy from the days when the node was a group's only voter names nobody to ask. The simulation ran into that, and the node was made to wait for the voters that the catalog names. But the catalog is on the same old disk.
A test with real processes (one node, a copy, two more nodes, some writes, the copy put back) got a short answer that called itself complete, with the others up and calling all the while.

So a node whose saved catalog makes it an only voter now looks around before it opens its logs. It asks its seeds and up to 16 members, and listens for a second, in which any node that shares a group with it will call.
If one of its own cluster has a newer catalog, it starts from that. The voters named there refuse to vouch for the old log, and it rejoins empty. Two races went with it: the host could run before it had been told whom to wait for,
and a caller that the old log did not know was not waited for. The price is a second more at each restart of a single node, or of a whole cluster with one replica.

That left two gaps, both of a node that is cut off: it gave up on its seeds after that second, and on the present voters after 1.5 s more. Waiting until somebody answers would close them, but a node that really is alone,
with a `--join` that names nodes yet to come, would never start. What tells the two apart is how the call fails. A refused connection or an unknown name proves that nothing runs there, and silence proves nothing, so the node now waits out
silence only. And a log that names one voter now waits for a majority of the voters that the catalog wants, less those that are gone. That costs little: a moment later the group would have needed them anyway.

That left a copy that knows no other address, and that nobody calls in its first second. The next section takes it up.

## When the catalog itself is wrong

**Problem.** Three failures were reported, and we reproduced each on real processes before changing anything (`test/cluster/displaced_test.go`).

- A node began without `--join`, grew to three, and was wiped. It founded an empty cluster, and gave 0 of 100 series as a complete answer. If the other two started after it, they exited, because their seed belonged to another cluster.
- Its old disk, put back while the others were down, served old data and took writes. When they returned it exited, and told the operator to restore a backup.
- A disk older than every member called its peers by IDs that no longer existed. It stayed unready and logged nothing.

In all three the node's catalog is wrong, and the evidence was already arriving: members kept calling its address, and it hung up on them. So there is now one rule. A node that is called by one that its catalog does not list,
or that can't reach those it does list, asks for the other's catalog and compares. A node with other members takes the newer catalog, and learns from it that it was replaced. A node that is alone is *displaced* if the other catalog has members that its own lacks.

**Why members, and not versions or progress.** Both of those rise while a node runs alone, so an old disk can overtake what its peers remember. The list of members can't be overtaken, provided that a node never
forgets a member that it has let in. It now saves its catalog before it answers a newcomer.

**What happens to its writes.** We considered three answers, and built the third.

| Option | Why not, or why |
|---|---|
| Always rejoin, and keep the old folder | A cluster that merely remembers a dead member at this address would take over a node that has nothing to do with it. |
| Always wait for an operator | The usual case has nothing to lose, and a node should come back by itself. |
| Rejoin only if nothing can be lost | It takes one small file, written before the first write of each run alone. If that is later than the cluster's growth, or the cluster is another, the node answers 503 and says how to back the data up. |

**Strangers.** A hello alone does nothing: the node calls back and reads the caller's catalog. With a cluster secret, a stranger can't even say hello. Without one, an unchanged binary with `--advertise` set to the victim's address would do,
so the catalog now records when each member joined, and a claim counts only if it is older than the victim's own cluster. A program that forges a catalog can still do it, but on such a port it could already join and change anything.

**Tokens.** While such a node runs alone, it knows none of the tokens issued since, and Prometheus drops its data on a 401. So a node that is alone now answers 503 to a write whose token has the right form and an ID that it has never seen.
To go on giving 401 for a revoked token, the catalog keeps the IDs of those.

**The wait.** A first start was ready in 0.82 to 0.89 s (five starts, 512 partitions, a shared machine). Listening for a second before founding would have added all of that second. A new cluster's disk can do no harm, so the node founds at once, starts its parts while it listens,
and only keeps clients and newcomers out. That is ready in 1.05 to 1.47 s, with a median of 1.06. An old disk still waits before it opens its logs, since its rules could page.
A member that has been dead for long shares no group and was called only every three seconds, so the catalog's replicas now call a lone founder's address ten times a second.
Without those calls, a node wiped 20 s after its replicas had moved gave an empty answer as complete in four runs of four, and with them in none of four.

**Safe by construction?** Only the flags outlive a disk. Refusing to let nodes join one that has no `--join` would close the gap, but would make growing need a restart. Instead the flag now suffices where it is given: before, an old disk with `--join` still served
if its seeds refused the connection. It now waits, unless `--expect 1` says that the node may be alone. Without the flag, a node that no member can reach is the same in every respect as a node that really is alone, and no protocol can tell them apart.
[The guarantees](../docs/guarantees.md#a-node-that-began-alone) list what follows from that.

**A second look** asked what else outlives a disk, and what an old one still knows.

| The node returns with | It now | Why |
|---|---|---|
| A disk that lists a member which is dead, or has no storage | Waits for one of them | It used to wait only for those that were to get replicas. But others may have joined since. |
| An empty disk, or one from when it was alone, and a bucket | Waits for the members that the bucket's catalog lists | The bucket is the one witness that is not a peer. It is ten seconds behind, and a node must start while it is down, so it is no proof. |
| A disk whose other members were all being drained or had left | Serves it | The operator meant it to be alone, and would otherwise need `recover` at its next restart. |
| An empty disk, or one from when it was alone, and no bucket | Serves it | It cannot be closed, as follows. |

Take a node that really is alone, and one whose cluster grew after the copy was made and is now out of reach. Both have the same flags, the same bytes on disk and a silent network, so any program does the same in both.
If it waits, no single node ever starts. The only way out is to change something outside the disk when the cluster grows, and the node cannot change its own flags. So it now asks the operator to, in its log, at each start and when the first peer joins.

## Checkpoints are pulled

Raft's own way is for the leader to push a snapshot. Here a follower is only told where the leader's log begins, and fetches for itself. It can then throttle what it takes in, keep the files it already has
(by name and checksum, read again, so a damaged one is never kept), and use the same code to repair a damaged shard from any other replica, while its log goes on voting.

It also gives a safe way to start over. A replica without a log does not vote, and gets its first checkpoint only after an entry proposed *since it asked* has committed. Whatever it may have acknowledged in an
earlier life is inside that checkpoint. Deleting a replica by mistake can thus cost a copy, but not a committed entry. A voter is still deleted only when the group itself says it is out, or after ten minutes in which it was
told to go and heard from no leader.

## The log waits for nobody who is away

The write-ahead log's segments are deleted once this node's own checkpoints cover them and they are two minutes old. Checkpoints fall due on two clocks, time and the growth of the log, and each replica starts at a random point of both, so they stay
spread out at any load. An uncommitted tail would pin a segment for as long as its group had no majority, and in the end stop every other group; it is copied forward instead.

The first version trimmed regardless of who was catching up. In the simulation a slow replica fetched a checkpoint, found that the log had moved past it, and fetched another, for ever. The replica that it fetches from now keeps its log while it is
being read, up to three quarters of the limit. Beyond that a fetch is overtaken, but not wasted: the next keeps its files and asks only for what has changed, so each is shorter than the last.
In `TestAReplicaCatchesUpThoughTheLogTurnsOverWhileItFetches` the log lasts five seconds and the first fetch takes twenty. Only a replica that takes in files more slowly than they are written never catches up, and it could not follow the log either.
Holding the log for it would in the end refuse everybody's writes for one slow node's sake.

## A damaged file

Every page of a shard's files is checked whenever it is read, and a little more at each checkpoint. A replica that finds damage stops serving and fetches another's checkpoint, as above.

An only copy has nothing to fetch from, so it goes on serving what is still whole. At first one bad page failed the node's whole part of a query, and after ten seconds of retries all the tenant's partitions were named as missing.
The node now refuses that partition alone, at once, and says why (487f8f2).

## A full disk

Proposals are refused while free space is under 16 MiB and a quarter of the log, so that checkpoints can still be written and the log trimmed. One full follower is simply left without entries. Only when a majority needs it does the leader refuse.
If something else takes the last byte, the write is tried again every tick, from where it stopped. There is no ballast file: what filled the disk from outside has to be removed from outside.

That had only met a simulated disk, so a throw-away test put one node, and then three, on small tmpfs mounts, with three senders writing random values. They filled 200 MB by themselves, got 503, and went on when it grew.
Then another program took the last byte 14 times, each time as a checkpoint was asked for, and four times all nodes were killed and started on the full disk. Checkpoints failed halfway and were written later, no node stopped,
and all 79 and 85 million acknowledged points were there after a last restart. Two things are short of ideal. A write that is under way when the last byte goes waits its ten seconds for the 503. And a node that starts with no room at all
may be unable to record an election, so it marks its answers incomplete until there is some.
