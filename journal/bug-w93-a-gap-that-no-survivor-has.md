# W93: an alert pages for a hole whose gap no survivor of a recovery has

**This bug is open.**

## How it shows

[W57's page](bug-w57-a-revived-catalog-forgets-a-gap.md) admitted it, and a test now shows it. A recording rule had a hole and was deleted, and the catalog took its gap. That catalog was lost, and a copy from before the rule was revived.
The rule's partition had lost its state too, or 2,048 later gaps had left its groups. An alert that counted the metric's points over two hours paged for the hole.

## The cause

The gap was in two places, the catalog and the partition, and both have lost it. A partition remembers only its last 2,048 former gaps, so that takes a copy of the catalog that is older than all of those.

## Why no fix is possible

The survivors have just what they would if a sender had written the metric and really missed those points, for which the page is owed. A partition that has forgotten gaps knows that it has, but not of which tenants, metrics or times.

It could keep more, but any bound only moves the limit, since gaps do not expire. Beyond it, a false page can only be traded for lost ones. The partition knows the catalog version up to which it has forgotten, so it could tell when a revived copy is too old.
But it would then have to hold the readers of every metric, also of those that senders write, and in all of its tenants, for one tenant's edits. A summary of the forgotten gaps for each tenant would lose fewer pages, as the merged gaps of [W92](bug-w92-a-merged-gap-holds-for-its-whole-span.md) do. That is a new format, and was not built.
Two other ways to lose such a gap were mended, a long name and a large group that is removed before the handover. W57's page has them.

## The test

`TestNoReaderPagesForAGapThatNoSurvivorOfARecoveryHas`, in `internal/ruler`, has both cases and is marked as expected to fail.

## How it was attacked

A second reader agreed that nothing can be done for a partition that has lost its state. For the bound of 2,048, the argument shows only that no fix is complete. The summary would rule out the false page there, so that half is unbuilt rather than impossible.
