# Who founds a cluster?

Date: 2027-01-08. Status: current.

Only an operator does, with `tidemark init`. A node with an empty disk no longer tries to work out whether it is new.

## The problem

`--join` and `--expect` meant both "found" and "rejoin", and a single node could acquire peers while its flags said that it had none. So an empty disk had to deduce its past.
It listened for callers, read a peers file outside its folder, compared that with its neighbours' files and folders, and searched the bucket's catalogs. A disk from before a growth then had to prove that it had no write of its own, by three kinds of note and a mark.

Each clue was added for one bug and caused the next. Five were open at 8159ec6b: with too few clues a member founded a second cluster ([L12](bugs/l12-a-node-that-began-alone.md), [L20](bugs/l20-founders-return-empty.md), [L45](bugs/l45-containers-take-each-other-for-emptied.md)), and with a misleading one a new cluster was swallowed ([K8](bugs/k8-a-new-cluster-is-swallowed.md)) or a node waited for nothing ([L97](bugs/l97-an-earlier-builds-copy-had-no-mark.md)).
L20 and K8 ask for opposite answers to the same disks and the same flags. No further clue could give both.

## The invariant

A node that can have peers never founds a cluster unless an operator calls it, and joins only a cluster that its flags or its disk name.

Two rules extend that to a disk from before a growth. A cluster's only member lets others join only if its `--join` names another node, so such a disk waits for that node's word. If the cluster has grown, the disk always moves to `kept/`, so nothing has to be proved about it.

## The choices

Only the winners were built here. The alternatives were those of a prototype, or were ruled out by argument.

| Question | Alternative | What won, and why |
|---|---|---|
| Which node founds? | The lowest address among the called node's seeds. With A and C each naming only B, and B only itself, two calls could make two clusters, neither of which B would ever join. | The lowest among the nodes to which all others' seeds lead. Calls that share a node share that one, and every node can join through it. The called node passes the order on, so `--url` may be any node. |
| Who are the first members? | The seeds alone. Nine nodes with three seeds would put all replicas on three, and then move two thirds. | The seeds, and each empty node that has lately asked the founder. `--nodes` waits for them. |
| What does a second `init` do? | Succeed, and print the ID. That invites a script to run it at every start, which is L20 again. | It exits with 3, and names the ID. |
| Which node needs no `init`? | One whose `--listen` is on loopback. The container image, with only a token, would then need it too. | One whose *peer* address is, and whose flags mention no other node. An old `--expect 3` counts as a mention: the others may have had this node as their only seed. |
| Is `--expect` ignored? | Wholly. A single node with `--expect 1` and a seed that never ran would then no longer start. | It founds nothing. With `--expect 1`, a single node still waits for no seed that is down, and therefore lets nobody join. |
| Is any `--join` enough to grow? | Yes. But a node that names only itself has nobody to wait for, so L12 would stay. | It must name another node. |
| Does a single node without `--join` still listen for its own cluster? | No, which saves a second at each restart. A machine that is restored with its flags would then serve its old disk for good. | Yes. The cluster's ID makes that no guess. |
| How does the chart found? | By a hook. `helm install --wait` would wait for ready pods first, for ever. | By a plain Job that is rendered only at the installation. It pins the nodes' certificate, since that seldom has a pod's name. |

## What it costs

- One more command, and a restart in order to grow from one node.
- Without `--cluster-id`, a node whose seeds are all empty or gone waits for the operator. It used to follow any caller.
- Two [limits](../docs/guarantees.md#a-node-that-began-alone) remain where a node loses its flags as well as its data. The peers file used to catch some of those cases.

## The checks

`TestWipesAndRestartsNeverMakeASecondCluster` gives two to six nodes random seeds, calls `init` at all of them at once, and then wipes, stops and starts random subsets. An oracle says from the flags alone exactly which disks must have the cluster.
It passed 200 histories. Of those, 85 failed if an empty node followed any caller, 28 if the lowest address founded, and 21 if the founder did not remember the first call.
`TestAnyWipesAndRestartsLeaveOneCluster` does the like with five real processes, and also reads from each. [The tests that changed](changed-tests/founding.md) are listed apart.

## How it was attacked

A second reader followed the docs with real processes, on addresses beyond loopback in a network of their own. These held:

- `init` refused a missing node, a wrong token, too few nodes and a missing `--external-url`. Of three calls at once, one founded and two exited with 3.
- A wiped node rejoined, and a single node grew to three.
- A cluster of 8159ec6b rolled with its old flags, took one node back, replaced a wiped one, and finalized only with `--external-url`.
- `tidemark cluster` grew from one node to five, lost a folder, started afresh, filled three zones in order, and took turns with 8159ec6b on one folder.
- The oracle passed 1,000 histories, and the real wipes passed seeds 2 to 5.
- With `--replicas 1`, an old disk moved to `kept/`, and answers that lacked its points were marked.

These broke, and are fixed:

- A disk from before a growth gave short answers, and grew again ([L380](bugs/l380-an-old-disk-grows-a-second-time.md)).
- An empty node with a mistyped `--cluster-id` gave no cause, and advised giving `--cluster-id` or running `init`. It now names both IDs.
- A node that waited for `init` said so only in its log. Its 503 now does too.
- A finalized cluster that lacked `--external-url` showed that only in a log line and a gauge. `tidemark status` now reports it.

A single node whose `--listen` is open but whose peer address is on loopback still founds itself without `--external-url`, and only raises those alerts. The chart in Kubernetes and a crash during `init` were not tried.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- `init` succeeds if all seeds are wiped and lack `--cluster-id`, even while the real cluster calls them, which K8 needs. Nothing stops the second cluster later. Argo CD, or a `helm rollback` to the first revision, can run the chart's job again.
- A lone disk whose `--join` names another cluster serves for a moment before `CheckSeeds` ends it.
- A rollback to 8159ec6b finds a stale peers file, and no new notes of lone writes.
- The chart's pods have no progress file, so restoring a pod's volume meets L19. A second volume would narrow that.
- The oracle fakes the catalog's log, and has no old disks or splits. The move to `kept/` is tested against crashes of the process, but not power cuts, since `vfstest.Memory` renames only files.
- Not tested: serving `kept/N` with a bucket, a disk that is too full for both `kept/` and the refill, and a disk that is displaced in the middle of a growth.
- X34's fix is tested only in the model. Returning addresses get a quarter of the turns, also in short lines.
