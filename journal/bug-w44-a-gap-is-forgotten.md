# W44: a gap is forgotten when its rule moves, and its readers page for the hole

**This bug is open.**

## How it shows

We found it while fixing [W39](bug-w39-a-long-range-sees-an-old-hole.md), and it is older than that fix. A recording rule was set aside for ten minutes, and five minutes later was moved to another group. An alert that counted its points over two hours paged for the hole at once.

## The cause

A gap is part of one rule's state in one group, and goes with it. Renaming the group, or changing the rule's labels, also makes a new rule.

A rule has room for only one gap, too. A second hole that comes over a day after the first replaces it, so a reader with an offset of over a day then judges the first. And where recorders feed each other, a gap is passed on for a bounded time, which a chain of long ranges can outlast. We know these two from the code, and have not run them.

## The test

`TestAHoleIsRememberedWhenItsRecorderMoves`, in `internal/ruler`.

## Why it is open

No fix has been built yet. To let the new rule take over the gap is not enough: nothing orders its first window before the old rule's end, and to make the old group wait for that could deadlock with a successor that reads it.

A gap should belong to the tenant and the metric. The catalog could take a dropped rule's gap in the same entry that finishes its revision, and a replaced gap before it is replaced, and keep them for the retention. The rule state would have to keep a dropped rule's gap until then, for readers whose catalog is behind. That changes the formats of both.
