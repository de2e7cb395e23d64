# Z8: a deleted exemplar came back

Area: Old copies of the catalog, and late calls

## How it showed

A write gave up on its exemplars after a second, and got 204. The series was deleted, a cut link healed, and a complete answer had the exemplar.

## The cause

The one copy of the call was served although its caller had gone.

## The fix

That of [L5](l5-late-copies.md). Exemplars follow the partition's deletions, and a deletion shuts late calls out before it searches for what to delete.

## The tests

`TestALateExemplarStaysDeleted`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

As for L5, and one more entry in each partition for a deletion.

## What failed first

Nothing: the first version passed.

## How it was attacked

By reading, a late call that is admitted just before the deletion arrives could be applied after the search. So the deletion first waits for an empty entry, behind which all that was admitted has been applied. No test hits that moment.

A second reader ran the original case against the fixed program, and it passed. The rest of the fix was only read.
