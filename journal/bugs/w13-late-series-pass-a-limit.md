# W13: late series took an early result over `limit`, and caused a false page

Area: Rules and the pager

## How it showed

Three late hosts seemed idle, and took one window over the group's `limit`. The replay passed over that window, in which a complete host's `for` would have been reset. That host paged.

## The cause

A `limit` fails a rule for all its outputs, so every series can change every alert. The early pass treated them as independent.

## The fix

A group with a `limit` is not evaluated early. Ending the replay at such a window is not enough: late series can also take the true result over the limit while the early one is under it.

## The tests

`TestLateSeriesCannotTakeAResultOverItsLimit`, in `internal/ruler`, is the case that showed the bug. It failed on the code from before the fix.

## What it cost

The alerts of such a group, and those on what it records, wait for the whole of a hold.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. The random edits have a group with a `limit`, and 240 more histories agreed.
