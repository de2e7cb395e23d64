# W2100: without `up`, a stamped series of one scrape can overlap its successor

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: HA pairs

**This bug is open in part.** It is what [W601](w601-a-pair-without-up-can-still-overlap.md) has left, and was found by reading.

## Known issue

If an HA pair's target has no `up` and stamps its samples, a series that is replaced after only one scrape can count beside its successor for about three intervals.

## The cause

One point and a marker cannot show that the marker is out of step, so nothing links it to the successor. Linking it anyway joined different targets.

## The tests

Both are in `internal/query`. The first is marked as expected to fail.

- `TestWithoutUpAStampedSeriesOfOneScrapeStandsBesideItsSuccessorNoLongerThanOnOneServer` has 36 histories with scrapes every 15 s. In 27 the pair shows two roles for longer than either server. The worst has 45 s against 2 s.
- `TestARuleSeesOneRoleAmongSiblingsThatFarExceedItsMemory` counted two roles among 20,000 siblings, since the rule gave up if a slice of them was too large. That part is fixed.

## What failed

**Taking a series for stamped if it replaces one that is.** That is in commit 728deb3c. It passed all 36 histories. We then gave the oracle of uneven stamps a second change 15 s after the first:

| Of 300 seeds | Before | With it |
|---|---|---|
| Two roles for longer than one server | 144 | 61 |
| Half-seconds too many, in all | 2,199 | 620 |
| No role at some step | 0 | 0 |

But nine seeds got worse, and seven of those had been right. We did not find out why, and took it back. It also does nothing for a series of one scrape that replaces none.

**Halving a slice that does not fit,** down to a 4,096th. We had guessed that a slice's points were what filled the memory. But with 4 to 12 MiB for the engine even the narrowest slice was refused, and with 16 MiB none was, also with over four times the points. So the memory seems to go to selecting all the siblings, before the slice is applied. A fix must apply the slice sooner, or fail the rule, which loses its pages.

That was half of it. With the slice applied as series are selected, the tenth of 32 slices was refused, and halving it did not help either. The memory for decoding each slice was charged to the whole scan, and never given back. With all three changes the test passes in 4 MiB.

We know of no two histories for the part that is left.
