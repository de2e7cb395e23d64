# W87: a total beside a lost block could read less than was checked for it

Area: Rules and the pager

## How it showed

In an attack on [D15's early totals](d15-lost-block-stops-a-group.md), with a simulated replica that is behind. Both comparisons saw a recorded series, the total's query between them did not, and `sum(each) < 5` paged falsely.
On real nodes that takes a write that lands within the pass, such as one that had timed out. It was not seen there.

## The cause

A view is a lower bound: a replica may answer with more. Each comparison took a new view, but the total shared that of the first. So the first could see a later write at one replica, and the total could miss it at another.

## The fix

The new view was taken after the first comparison, and again after the total's query, so that each query saw all that the one before it saw.
The early totals have since been taken out, for [W95](w95-a-late-write-hides-a-deletion.md), and those views with them.

## The tests

`TestATotalBesideALostBlockDoesNotPageForPointsThatItsOwnQueryLacks`, in `internal/ruler`, has three cases. With the early totals, one failed without this fix, one without the first comparison, and one without the second view. It stays, to guard another attempt.

## What it cost

Nothing.

## How it was attacked

A second reader broke it with a series that is deleted and written again between the two comparisons, which is W95.
