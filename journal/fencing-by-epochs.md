# Fencing by epochs

Date: 2027-01-10. Status: current.

## The problem

Four bugs of the [standby](regions.md) had one cause: a node judged its own right to write, and the others slept for as long as they thought it could be wrong.

| Bug | The node | What stood in for proof |
|---|---|---|
| E207, E524 | Of the old cluster, paused or cut off during a yield | 12 s before the fill |
| E196 | Of the standby, paused while a deletion was repeated | A look at its own leadership every 250 ms |
| E197 | The same, with an old document | The same |

A pause of 20 s lost eight of eight acknowledged samples in two of three runs.

## The design

**The catalog knows the runs.** A node that comes to copy a share begins one, and each of its changes names it. The catalog refuses those of earlier runs.

**The partitions know the tenants' least epochs.** A batch is stamped with the epoch that its tenant had in the catalog that let it in. A tenant gets a new epoch at a yield, at a promotion, at each deletion that it repeats, and at its first own deletion after a promotion. Whoever relies on that has the partitions log it first.

The two meet in one place. A copier reads the tenant, and then checks that its run is still the latest in the same copy of the catalog. If that copy is old, so is the epoch, and the deletion's fence refuses the write. If it is new, the copier knows that it has lost its turn.

## The options

| Option | Verdict |
|---|---|
| A longer sleep | No length outlasts a pause |
| The leader asks its own catalog | It can be as old as the intake's |
| The catalog's version as the epoch | The first plan. A recovered catalog counts from below a fence and shuts its tenant out, so `recover` would have to read the fences back from the logs |
| A time as the epoch | Chosen. It is one more than the last if the clock is behind. A recovered catalog takes the time of its recovery as every tenant's epoch, and needs nothing from the partitions |
| Stamp a copy with its run's epoch | The first plan. A tenant that yields after the run began is then fenced above it, and the run must end for each such tenant. It also leaves the run's own timed-out writes unfenced |
| Let any write raise the least epoch | It would spare the fence at a promotion. But after any recovery every tenant would have one, and a node that is cut off from the catalog could no longer write |

Only the last design was built and run. The others fell on paper.

## What it costs

- A lookup for each batch that is applied, in a map that is empty unless the cluster has had a standby's deletion, a yield or a promotion.
- Seven bytes in each batch of a tenant with an epoch. After a recovery of the catalog that is every tenant.
- The gap of a planned promotion ends sooner. `TestAnOldClusterYieldsAtAnotherAddress` now takes 6 s, less than the sleep alone did.
- A yield needs a majority of each of the tenant's partitions. The fill needed that before.

## What is left

- A cluster at version 11 has no epochs, and is still waited for.
- A catalog whose clock was far ahead when it gave out an epoch, and which then forgets that in a recovery, stays below the fence.
- A paused node of the old cluster can still save a dashboard or a silence there after the yield.
