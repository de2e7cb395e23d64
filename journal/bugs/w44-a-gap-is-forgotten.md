# W44: a gap was forgotten when its rule moved, and its readers paged for the hole

Area: Rules and the pager

## How it showed

We found it while fixing [W39](w39-a-long-range-sees-an-old-hole.md), and it is older than that fix. A recording rule was set aside for ten minutes, and five minutes later was moved to another group. An alert that counted its points over two hours paged for the hole at once.

## The cause

A gap was part of one rule's state in one group, and went with it. Renaming the group, or changing the rule's labels, also makes a new rule.

## The fix

The hole is in the metric, so its gap now goes to the tenant, in two steps that leave no moment between them.

While the catalog has a superseded revision with the rule, its readers still depend on the old group. That group's Define now keeps the dropped rule's gap, so they go on finding it there.
The change that finishes the revision carries the gap into the tenant's record in the catalog, with the metric's name. Every window and early pass reads those too, also in a group that is made later.

That left two ways to lose a gap, which are closed from cluster version 7.

**The catalog's bound.** It kept 606 of the 700 gaps of one large group, and forgot the oldest. Those are now merged, into at most eight that are parted where the most time lies between them. A merged gap spans its parts and knows their metrics by hashes of 48 bits.
If even the hashes have no room, it stands for every metric. So the bound now makes readers wait, where it made them page.

**A copy of the catalog that is behind.** One that lacked the finishing still had the rule, and asked the old group, whose next Define had dropped the gap. The partition now remembers the gaps that leave its groups, and its answers to readers include them.
It has room for 2,048. When it forgets one, it notes the catalog version on whose word that had left, and a reader with an older copy waits.

## The tests

`TestAHoleIsRememberedWhenItsRecorderMoves` in `ruler` is the first case. It also renames the group, changes the labels, moves the rule back, edits twice while the catalog finishes nothing, and makes the reader afterwards.
Each has restarts from snapshots and an early pass, and demands that an alert on the newest points pages meanwhile and that every rule resumes. `TestNoGapIsKeptBeforeTheUpgradeIsFinalized` has the older cluster version.
`TestTheGapsOfAFinishedRevisionStayWithinTheirBound` is the catalog's part.

`TestEveryGapOfALargeGroupIsRemembered` and `TestAHoleIsRememberedByANodeWhoseCatalogLacksTwoChanges` showed the two later cases, and were marked as expected to fail until version 7. `TestNoGapIsForgottenForThoseOfOtherTenants` has the bound of all tenants,
`TestAMergedGapHoldsTheReadersOfItsMetrics` has the readers' side, and `TestAReaderWaitsForACatalogThatHasTheGapsWhichAPartitionHasForgotten` has the partition's bound.
`TestTheGapsOfALargeDeletedGroupOutlastARestartOfEveryNode`, in `test/cluster`, has three real nodes merge the gaps of 900 rules, and hold a new reader for them before and after a restart.

## What it cost

Two formats, from cluster version 5: Define's `keep_gaps`, and the catalog's `dropped_gaps`. Until the upgrade is finalized the bug is as it was.

Moving a rule no longer frees its readers, so [W43](w43-a-breach-ends-while-a-range-covers-a-hole.md) lasts for their whole range. To record under another name does free them.

Two more formats, from version 7: the catalog's `merged_gaps`, and the rule state's `former_gaps`. A tenant's gaps take up to 256 KiB of the catalog, which is about 600 with names of 40 characters, and its merged ones half as much again. They do not expire.
The readers of a merged gap are held for its whole span, and so is a selector that names no metric. Beyond 16,000 names, or fewer if the gaps of all tenants fill 8 MiB, every rule of the tenant that reads that time is held. Each of those can lose a page, which is the open bug [W92](w92-a-merged-gap-holds-for-its-whole-span.md).
One tenant can fill a partition's 2,048 former gaps. Other tenants' readers of that partition's groups then wait on a node whose copy of the catalog lacks that change, until it has it.

A catalog that `recover` revives could lose a gap too, which is [W57](w57-a-revived-catalog-forgets-a-gap.md).

## What failed first

Nothing that was built. To let the new rule take over the gap was ruled out beforehand: nothing orders its first window before the old rule's end, and to make the old group wait for that could deadlock with a successor that reads it.

A reader could have waited whenever its recorder has a revision that its own node lacks. That would stop rules while the catalog has no leader, against promise O9. It would also miss a copy that has the edit and lacks only a later finishing.

This page also told of a second gap that replaces the first. That became [W45](w45-a-second-gap-replaces-the-first.md).

## How it was attacked

A second reader undid it, and all six cases of its first test failed. They read each writer of the two formats for the cluster version, and filled a small catalog with the gaps of sixty tenants.
That found [W50](w50-dropped-gaps-take-the-room-of-rules.md) and [W51](w51-a-gap-reaches-the-catalog-before-the-upgrade.md). They ran no real processes, and no mix of releases.

Another attacked the two fixes of version 7. They undid the merging, its cluster version, the readers' use of it, the former gaps and the wait for forgotten ones, and a test failed each time.
They found that a merged gap took the longest interval of its parts, which is [W83](w83-a-merged-gap-takes-the-longest-interval.md). One tenant's gaps take at most 384 KiB, so it takes over twenty to have another's merged.
They also ran three real nodes at version 6, one of them of the last build. The gaps of 900 rules were handed over, and a reader was still held after all had gone back to that build, and after an upgrade was finalized.
