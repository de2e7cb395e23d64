# A recorder that waits says what it has kept back

Date: 2027-01-10. Status: current.

**Problem.** Since [recorders wait for young gaps](late-samples.md), one pod that ended without a stale marker delayed the pages of other services from 18 s to 87 s ([G201](bugs/g201-one-ended-pod-delays-punctual-services-pages.md)).
A waiting recorder wrote its other outputs ahead. But an aggregate of those records cannot tell a series that is absent from one that is still to be written, and a recorder that read records could not write ahead at all.

## The options

| | Seconds from breach to page: a chain, and a sum of one service's records | |
|---|---|---|
| f5a61808, whose recorders do not wait | 18, 18 | Records short values for good |
| The reader waits for the whole recorder | 87, 89 | |
| A reader in the recorder's own lane looks at the recorder's gaps | 89, 89 | Not across groups or along a chain, and not narrowed by the reader's matchers |
| The reader asks for the gaps of its recorders' inputs itself | Not built | It still could not know that the recorder has written the rest, and each reader would repeat the queries |
| **Feeds** | 18, 18 | |

Each figure is one run of the outside test, on one node.

## Feeds

After an early pass, a waiting recorder has a *feed*: the window before which it has written everything, but for the series that have certain labels, each from some window on. Those are the labels of its gaps that its expression keeps.
A reader drops the entries that its matchers rule out, keeps the labels that its own expression does, and awaits the outputs that agree. A reader that records passes those on in its own feed.

A feed stays true, since records are never replaced. So it can travel with a group's progress, without an entry in any log, and a new leader makes it again. Beyond 100 entries it forgets the label with the most values, which is mostly the pod.

## Edits

A chain could not write ahead because it could not be finished after an edit: its group would no longer wait for the old rule's inputs. But a feed covers only windows that the watermark has passed, and the catalog keeps the old revision for those.
That leaves a node whose catalog is over a lateness behind. Its old revision now goes on through the windows that it has written, as it would have had it not been waiting. No feeds are made or taken around an edit that is known.

## What it costs

Nothing while no recorder waits. A reader in another group asks after its recorders every two seconds, so each group along a chain adds up to that. A waiting chain takes two more queries a window for each of its recorders.
