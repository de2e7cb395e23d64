# G300: any deletion in a tenant lost a late breach's page, and left short records unmarked

Area: Late data

## How it showed

An outside test of 5805f5d4 found it, in 2 of 2 runs, and its control passed. A host's breach came 60 s late, and an unrelated series was deleted 30 s after that. The breach never paged, and short records were answered as complete.

## The cause

A look passed over all windows up to the tenant's latest deletion, since the catalog did not say what that had selected.

## The fix

The catalog keeps a trace of each deletion, and [the look](../what-a-look-may-blame.md) passes over only the alerts and windows that it can have reached. A deletion that names no label with `=` can reach any.

## The test

`TestNothingUnrelatedCostsALateBreachItsPageOrMarksWholeRecords` and `TestTheDeletionOfAnotherHostCostsALateBreachNoPage`.
