# W93: an alert pages for a hole whose gap no survivor of a recovery has

**This bug is open.**

## How it shows

[W57's page](bug-w57-a-revived-catalog-forgets-a-gap.md) admitted it, and a test now shows it. A recording rule had a hole and was deleted, and the catalog took its gap. That catalog was lost, and a copy from before the rule was revived.
The rule's partition had lost its state too, or 2,048 later gaps had left its groups. An alert that counted the metric's points over two hours paged for the hole.

## The cause

The gap was in two places, the catalog and the partition, and both have lost it. A partition remembers only its last 2,048 former gaps, so that takes a copy of the catalog that is older than all of those.

## Why no fix is possible

The survivors have just what they would if a sender had written the metric and really missed those points, for which the page is owed. A partition that has forgotten gaps knows that it has, but not of which tenants, metrics or times.

It could keep more, but any bound only moves the limit, since gaps do not expire. Beyond the bound it could hold every reader of those times after each recovery. That would lose pages as [W92](bug-w92-a-merged-gap-holds-for-its-whole-span.md) does, though the revived catalog nearly always has those gaps, and was not built.
Two other ways to lose such a gap were mended, a long name and a large group that is removed before the handover. W57's page has them.

## The test

`TestNoReaderPagesForAGapThatNoSurvivorOfARecoveryHas`, in `internal/ruler`, has both cases and is marked as expected to fail.
