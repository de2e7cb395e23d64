# T649: a `keep` rule on the replica label drops the exemplars of the series that it keeps

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, which drops the other half instead, passed 1 of 1.

A tenant keeps only `__replica__="a"`. That half sends a point with an exemplar, and gets 204. The point is stored, and a complete `query_exemplars` is empty.

## The cause

An exemplar forgets the replica label, so that both halves of a pair give the same one. The drop rules judged it after that.

**The rule:** an exemplar shares the verdict of the series that it came with.

## The fix

The decoder judges exemplars as their series ends, by that series' whole labels. So a half that is dropped no longer leaves its exemplars behind either. It costs nothing, and changes no format.

## The test

`TestTheHalfThatIsKeptKeepsItsExemplars` in `test/cluster` has both halves, under `keep` and under `drop`.
