# How does a cluster move to a new release?

Date: 2027-01-01. Status: current.

A rolling upgrade across a change of format gave 503 at every node for 40 s. Nodes of two releases refused each other's hello, and a new node [refused the old one's disk](unreadable-data.md).
That was safe, but the only way up was an empty cluster.

## The options

These were ruled out by argument, and only the last was built.

| Design | Why not, or why |
|---|---|
| Each pair of nodes agrees on a version in its hello | That serves messages only. A log entry, a snapshot or a block is read later, by nodes that its writer never spoke to. |
| The cluster's version rises by itself once all members support it, as in etcd | The way back closes when the last node restarts, before the release has run for a minute. etcd therefore has a second procedure, for downgrades, which converts what is stored. |
| The same, with a hold that the operator may set first, as in CockroachDB | Forgetting the hold cannot be undone. Forgetting to finalize costs only the new formats, and `tidemark status` says so. |
| **It rises on the operator's word** | One command, and going back needs no code at all: until then, the new release writes the old formats. |

## Why it rises in two steps

The first design had one number, raised by one entry of the catalog once every member had announced support. It has a hole. A node's copy of the catalog is saved some time after a change, and a node may be restarted
with the old release at any moment. So it could have new-format data on a disk that still says that the old release is welcome. The check at startup reads every log entry and snapshot, but not every chunk,
and it cannot help a node that is already running when such data arrives.

CockroachDB has each store persist the version, and we do the same. Finalizing sets a *target*. Each member saves that and then confirms it, and the last confirmation raises the version. What a member once announced may now be out of date without harm:
a node that went back at the wrong moment never confirms, so nothing new is written, and it exits as soon as it sees the target.

That made a check in the hello needless, and it would have done harm there. A node that has lost its disk takes a refused hello to mean that its cluster is not at that address, and may then found a new one.

## What needed nothing

The sandbox is the same program, started again. On Linux it was already started from `/proc/self/exe`, which stays the running program when its file is replaced. A test now holds that.

## The first change of format

A mechanism that has never carried a change proves little, so cluster version 2 followed 0.1.0 (88d8257) at once. To choose it, we compressed each kind of log entry and snapshot of a running node with S2.
The figures are from one node of one run each: `bench --scale 0.05` on 64 partitions, and `verify` with blocks of 2 s.

| Candidate | Compressed, in `bench` | In `verify` | |
|---|---|---|---|
| Entries of rules | 89% | 88% | Our first guess, since alerts repeat their labels. But most such entries are under 100 bytes. |
| Entries of writes | 58% while series are created and history is filled, then about 100% | 97% | It helps only briefly, and would cost time where every point passes. |
| **The state in a snapshot** | **11%** | **32%** | It is written whole in every snapshot and sent whole to a new replica. Compressing 594 KB took under a millisecond, in the background. |

With 250,000 series in `verify` it was 35%. The gain is small beside a node's points, about 6 bytes a series before compression. What matters more is that this format reaches the disk, other nodes and backups, and that 0.1.0 cannot read it.

## What we measured

`verify --scenario upgrade` rolls forward, back and forward again, finalizes, and tries the old release once more. The machine's load was above 100 on 32 cores for most of these runs.

| Run | Writes | Refused or unanswered | Promises |
|---|---|---|---|
| True speed; 4 nodes, 128 partitions, 250,000 series and 747 rules; 13 restarts | 115,316 | 0 | Kept, with no answer marked at a node in service. The latest page took 41 s, against 17 s in good health. |
| The test in CI, once by itself and then four copies at once on three cores | 44,818 | 0 | Kept in all five |
| The same, with the new format written regardless of the cluster's version | 3,537 | 0 | **Broken** at the first node that went back, as it should be: 0.1.0 refused its disk |

Queries fail only at the node that is restarting, to which the checker goes on sending some. The test in CI takes about 2½ minutes with the build of 0.1.0, beside the other fault tests.
It runs five times faster than life, where the checker allows a refused write but no wait of 10 s. Only at true speed does a single 503 fail the run.

By hand, we also started 0.1.0 on a copy of a disk from before the upgrade was finalized, and on an empty one. Both times it was refused and exited. On the copy it first put the outdated logs aside, as any release does.
A backup that the new release took before finalizing was restored by 0.1.0, and one from afterwards was refused.

## What is left

- Nothing makes a developer notice that a change is one of format. The upgrade test catches it only if its load writes that format. A new tenant setting is the easiest to miss, and replicas of the catalog would then differ in silence.
- `tidemark recover` can set the catalog back to before an upgrade was finalized, if the survivor's replica had missed that. Finalize again after such a recovery. Meanwhile only the check at startup keeps the old release out.
- Elsewhere than on Linux, a node whose file has been replaced starts sandboxes of the other release.
