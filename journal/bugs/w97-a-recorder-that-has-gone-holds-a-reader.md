# W97: a recorder that had since gone held a reader that was behind

Area: Rules and the pager

## How it showed

In an attack on [W81's fix](w81-a-failing-recorder-moves.md), which caused it, in the simulated world. A recording rule was deleted in a gap while its reader was behind. Another rule of the metric worked throughout, and was deleted five minutes later.
When the reader caught up, a breach from between the two never paged.

## The cause

A rule's results leave the state with the rule. The reader took a rule without any for one that had been failing.

## The fix

The catalog keeps the rule's revision until its readers have passed it, so the reader evaluates it, as in [W96](w96-a-slow-successor-is-misjudged.md). It is held if the rule fails at the gap's end or at the time that is read, or gives a series at both which is not stored.

## The test

`TestAReaderThatIsBehindWaitsForARecorderThatHasSinceLeftOnlyIfItOwedASeries`, in `internal/ruler`, has both sides, and misses its page without the fix.

## What it cost

The same queries as W96.

## What failed first

Nothing.

## How it was attacked

A second reader found that a recorder which was made much later still held the reader once it had gone, which is [W111](w111-a-later-recorder-holds-a-reader.md).
