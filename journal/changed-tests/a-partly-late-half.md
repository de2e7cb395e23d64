# The test of a half that is partly late

`TestTwoSeriesOfOneScrapeComeFromOneHalfThoughItIsLate`, marked as [A12](../bugs/a12-uneven-or-late-halves-of-a-pair.md), is replaced by `TestARuleReadsTwoSeriesOfOneScrapeFromOneHalfThoughThatIsPartlyLate`.

The old test wrote `x` and `y` from both halves, left out the preferred half's last points of `x`, and asked a graph of `x != y` to be empty. It had no watermark, so nothing said that those points were late. They might as well have been lost, or dropped by that half's relabelling, and `y` cannot know of either without reading every other series of its target.

The new test has the same two series and the same expression, with a held watermark, as a rule's early pass has it. It is stricter in these ways:

- It has 40 hosts whose series stop at random times, in the preferred half, the other or both.
- It also compares windows, rates and a function of the engine, on six nodes and near a resharding.
- If one half is whole, no series may be reported as lagging.

`TestNoHalfIsPassedOverUntilTheUpgradeIsFinalized` plays the same history at cluster version 10, where the fix is off, and sees the mixed halves.

## The second reader's verdict

Agreed. The old test asked a graph to leave out a whole series' points on no evidence that any were late. That is now [a stated limit](../../docs/guarantees.md#limits-of-a-pair), for steps beyond the watermark. What can page is a rule, and the new test has it.

It cannot pass by withholding everything: with one late half no host may lag, and with two it counts the steps that must still come.
