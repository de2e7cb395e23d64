# Q21: an answer did not say that it had hidden one target's `up` of 0 behind another's 1

Area: Queries, the UI and the commands

## How it showed

The fix of [Q10](q10-one-sender-taken-for-a-pair.md) tells the reader when series that were merged have different values at one time. A second reader saw in the code, and then in a test, that it never did so for `up`. A sender with `up` for each replica of a database had its 0 left out, and the answer said nothing.

## The cause

A half's failure is left out if another half reached the target, and that happens before the points are compared.

## The fix

A failure that is left out is disputed too, if another half has a success at the same time.

## The tests

`TestAFailureThatIsLeftOutForASuccessOfTheSameTimeIsDisputed` in `internal/shard/pair` failed without the fix.

## What it cost

One more search for each failure that is left out. The 0 is still hidden, and a rule is not told, which is what is left of Q10.

## What failed first

Nothing.

## How it was attacked

A second reader followed each way in which a failure is left out, the slow one included, and found none that hides a success of the same time in silence. They only read the code and ran its test.
