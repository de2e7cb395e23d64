# How does a cluster move to a new release?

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

## What is left

- Nothing makes a developer notice that a change is one of format. The upgrade test catches it only if its load writes that format. A new tenant setting is the easiest to miss, and replicas of the catalog would then differ in silence.
- `tidemark recover` can set the catalog back to before an upgrade was finalized, if the survivor's replica had missed that. Finalize again after such a recovery. Meanwhile only the check at startup keeps the old release out.
- Elsewhere than on Linux, a node whose file has been replaced starts sandboxes of the other release.
