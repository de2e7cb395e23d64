# How do we keep every release's data, and drop its bugs?

Date: 2027-01-08. Status: current. The two cluster versions that are written [have moved on](opening-version-10.md).

Each fix that needed a new format used to keep its bug for clusters that were not finalized. At 8159ec6b `internal/release` named 89 such gates, and 75 files consulted them.
Yet releases had only ever reached cluster versions 1, 2 and 8. Every redesign would have had to carry the rest.

Now readers stay for good, and writers know two versions: 8 and 9. The price is that a cluster below version 8 cannot roll.

**The invariant:** no older release sees anything that this release has written to a cluster below version 8, on a disk or from a peer.

## Keeping older releases out

The old programs cannot be changed, so each barrier has to be one that they already respect. The losers were ruled out by argument.

| Barrier | Option | Why not, or why |
|---|---|---|
| Disk | Raise the oldest supported version | The new release would refuse the very folders that it must open. |
| | Raise `target` in the saved catalog | Two copies of the catalog at one version must be equal, and the next save would undo it. |
| | A new marker file | No old release looks for it. |
| | **Another version byte on `node/identity`** | All three old releases read it before they touch anything. The file is replaced atomically. |
| Peers | Protocol 10 always | An upgrade from 8159ec6b could not roll. |
| | Protocol 10 below version 8, and 9 from then on, each accepting only itself | Nodes learn of the new version at different moments. The first to learn would be cut off from the rest, who need it to tell them. |
| | **Say 10 below version 8, accept both, and turn away callers without a new field** | Old programs refuse the number, new ones refuse the missing field, and new ones always hear each other. |

The first build exited at its start while the other nodes ran the old release. A node that all its seeds turn away takes them for another cluster.
Two upgraded nodes that started together both died of that. So a refusal of protocol 10 now counts as silence, and the node waits.

An empty node has no catalog to go by. It asks the member that it joins through for its release, and exits if that is an older one below version 8.

## Finalizing by itself

There is no way back, so there is nothing for an operator to decide. Each node proposes to finalize once all members have announced the new release. Until then writers write version 8.

The obvious condition, "my catalog is below version 8", is wrong. A node with an old disk could then finalize a cluster that is at version 8, whose operator still counts on rolling back.
So a node catches up with the catalog before it decides.

That old disk has one remaining cost. It is marked, and cannot talk to nodes of 8159ec6b, although the cluster has left the old versions behind. The node cannot know that without talking to them. It is safe, and an empty disk cures it.

## The fixtures

Each of 88d8257e, 18c2b0d and 8159ec6b filled a cluster of three, and was killed with a hold open. Its folders, backup and bucket take about 200 KB together, with the answers that the program itself gave. Those answers are the oracle.

A retention of a century keeps the points, but is not enough for a test that must pass in ten years: a rule group never skips a window, so it would have 158 million to catch up on, and the hold would have ended.
So the nodes that open the folders run on a clock that goes on from the end of the recording.

Two guesses were wrong. A `max_query_seconds` of a microsecond does not set a cheap rule aside, so the recording makes its gap with a costly one.
And the halves of a pair seemed lost from the two older folders. They were there, behind the gate of cluster version 3.

The recording also tests the way back. This build makes it in a cluster at version 8, and 8159ec6b must then give the same answers.
Its first catch was the new setting `patience_seconds`: one tenant had set it, and the old release refused to start.

To see whether the barrier between peers is needed, we built the program without it. Once one such node ran beside two old ones, a write to the old ones failed for all of the test's three minutes.

## b60e70b

Its folders and backups have other formats, and no release has read them. Its own `restore` sends through the public API, which still takes every point, rule and setting.
So the migration needs one new reader, for the tokens, which no backup holds. Their records have the same fields and hash as today's.
An imported token has no signature. So a node that can neither find it nor reach the catalog answers 503 without holding the tenant's watermark, which needs a node that has been cut off since before the import.
