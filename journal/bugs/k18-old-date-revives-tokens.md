# K18: a start with an old date revived expired tokens

Area: Clocks

## How it showed

A single node refused an expired token, restarted two hours behind, and then answered it with 200.

## The cause

The node knew that its time was behind its logs, but the authorizer did not ask.

## The fix

While that doubt lasts, a token that has expired by the proven time gets 503.

Going by the proven time for longer would lock out every sender of a node that was first started a year ahead and has been set right.

## The tests

`TestAnOldDateRevivesNoToken`, on a real process, is the case that showed it, and failed without the fix.

## What it cost

After a real correction backwards, a token that had expired by the wrong date gets 503 until the correction is believed.

## What failed first

Nothing.

## How it was attacked

By reading: once the old date is believed, the token works again. That is part of [K19](k19-wrong-date-that-nobody-contradicts.md).

A second reader ran its test again, which passed, and read the change. A token that has not expired is never refused for the doubt just after a start.
