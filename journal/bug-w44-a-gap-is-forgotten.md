# W44: a gap was forgotten when its rule moved, and its readers paged for the hole

## How it showed

We found it while fixing [W39](bug-w39-a-long-range-sees-an-old-hole.md), and it is older than that fix. A recording rule was set aside for ten minutes, and five minutes later was moved to another group. An alert that counted its points over two hours paged for the hole at once.

## The cause

A gap was part of one rule's state in one group, and went with it. Renaming the group, or changing the rule's labels, also makes a new rule.

## The fix

The hole is in the metric, so its gap now goes to the tenant, in two steps that leave no moment between them.

While the catalog has a superseded revision with the rule, its readers still depend on the old group. That group's Define now keeps the dropped rule's gap, so they go on finding it there.
The change that finishes the revision carries the gap into the tenant's record in the catalog, with the metric's name. Every window and early pass reads those too, also in a group that is made later.

## The tests

`TestAHoleIsRememberedWhenItsRecorderMoves` in `ruler` is the first case. It also renames the group, changes the labels, moves the rule back, edits twice while the catalog finishes nothing, and makes the reader afterwards.
Each has restarts from snapshots and an early pass, and demands that an alert on the newest points pages meanwhile and that every rule resumes. `TestNoGapIsKeptBeforeTheUpgradeIsFinalized` has the older cluster version.
`TestTheGapsOfAFinishedRevisionStayWithinTheirBound` is the catalog's part. None of them runs real processes.

## What it cost

Two formats, from cluster version 5: Define's `keep_gaps`, and the catalog's `dropped_gaps`. Until the upgrade is finalized the bug is as it was.

Moving a rule no longer frees its readers, so [W43](bug-w43-a-breach-ends-while-a-range-covers-a-hole.md) lasts for their whole range. To record under another name does free them.

A tenant's gaps take up to 256 KiB of the catalog. That is about 600 with names of 40 characters. They do not expire, and beyond the bound the oldest are forgotten.
We know from the code of two more ways to lose one. A catalog that `recover` revives had no superseded revisions to finish, which a test has since shown as [W57](bug-w57-a-revived-catalog-forgets-a-gap.md). And a node whose copy of the catalog lacks both the finishing and a further edit of the group finds the gap in neither place.

## What failed first

Nothing that was built. To let the new rule take over the gap was ruled out beforehand: nothing orders its first window before the old rule's end, and to make the old group wait for that could deadlock with a successor that reads it.

This page also told of a second gap that replaces the first. That became [W45](bug-w45-a-second-gap-replaces-the-first.md).

## How it was attacked

A second reader undid it, and all six cases of its first test failed. They read each writer of the two formats for the cluster version, and filled a small catalog with the gaps of sixty tenants.
That found [W50](bug-w50-dropped-gaps-take-the-room-of-rules.md) and [W51](bug-w51-a-gap-reaches-the-catalog-before-the-upgrade.md). They ran no real processes, and no mix of releases.

## What is left

Two tests are marked as expected to fail. In the catalog's `TestEveryGapOfALargeGroupIsRemembered`, 606 of 700 gaps are kept. In the ruler's `TestAHoleIsRememberedByANodeWhoseCatalogLacksTwoChanges`, a reader pages for the hole once a node with such a copy leads its partition. Nothing has been built for this.
