# T1442: a source that moves just after stale markers is awaited for a dead host

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

If a source changes its name within about a minute after stale markers for most of its series, a host that dies then sends `TidemarkSourceSilent` and pages two hours late. A deploy or one round of failed scrapes sends such markers. Commit 1a1dfa2e paged on time after failed scrapes. `tidemark release` ends the wait.

## How it showed

An outside test of the fixes to late data found it, on real processes. It came from the fix of [A27](a27-a-source-counts-as-getting-through-for.md). Twelve hosts' series got stale markers, and returned or were replaced. Ten seconds later the sender had another source's name, and one host was gone. The old source was awaited.

## The cause

Stale markers shrink a source's size at once, but series that return or are new count only at the next sizing. So the dead host's series seem to be all that the source had, and no move is seen.

## Why the fix of A27 stays

Without it, the same test saw a site page falsely when it was cut off just after it shrank. This page is late, but a notice names the wait, and the tenant's patience ends it.

## A fix to try

Give back to the size each series that starts to run through the source, up to as many as were taken out. That needs another number in the snapshot, and a size that is too large pages falsely. It was not built.

## The test

`TestASourceThatMovesJustAfterStaleMarkersIsNotAwaited` is marked.
