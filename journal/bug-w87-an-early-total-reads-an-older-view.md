# W87: a total beside a lost block could read less than was checked for it

## How it showed

In an attack on [D15's early totals](bug-d15-lost-block-stops-a-group.md), with a simulated replica that is behind. Both comparisons saw a recorded series, the total's query between them did not, and `sum(each) < 5` paged falsely.
On real nodes that takes a write that lands within the pass, such as one that had timed out. It was not seen there.

## The cause

A view is a lower bound: a replica may answer with more. Each comparison took a new view, but the total shared that of the first. So the first could see a later write at one replica, and the total could miss it at another.

## The fix

The new view is taken after the first comparison, and again after the total's query. Each query then sees all that the one before it saw.

## The tests

`TestATotalBesideALostBlockDoesNotPageForPointsThatItsOwnQueryLacks`, in `internal/ruler`, has three cases. One fails without this fix, one without the first comparison, and one without the second view.

## What it cost

Nothing. There are two views for each total, where there were two for each of its recorders.

## How it was attacked

No second reader has attacked this fix yet.
