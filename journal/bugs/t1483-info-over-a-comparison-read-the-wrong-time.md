# T1483: `info` over a comparison read the wrong time

Area: Queries, the UI and the commands

## How it showed

An outside test of the fix of [T924](t924-changes-counted-empty-buckets.md) found it, in 2 of 2 runs. `info(x offset 15m == y offset 15m)` joined the present `target_info`. No release had it.

## The cause

Probably the selector that the fix added to each comparison, which had no offset.

## The fix

That fix is undone. `TestInfoOverAnEqualityReadsTheTimeOfItsOperands` guards against its return.
