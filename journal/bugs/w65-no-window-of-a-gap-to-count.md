# W65: an alert failed as its range left a gap whose recorder had become slower

Area: Rules and the pager

## How it showed

We found it by attacking [W53's fix](w53-a-series-that-misses-the-end-of-a-gap.md), which caused it. A host was left out for a while, and then its recorder's interval went from 50 seconds to five minutes.
As an alert's range left the gap, the alert failed for three windows with "duration must be greater than 0". A breach of another host in those windows never paged.

## The cause

A gap counts until the range is past it by the recorder's present interval. But its windows in the range were now counted by its own interval, which came to none, or fewer. That number went into a query as a range.

## The fix

At least the gap's last window is counted.

## The test

`TestAnAlertPagesAsItsRangeLeavesAGapWhoseRecorderIsNowSlower`, in `internal/ruler`, is the case, and failed before.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. By the code, the count changes only once the range has left the gap, so a series that now counts as whole can lack none of the gap's points there.
