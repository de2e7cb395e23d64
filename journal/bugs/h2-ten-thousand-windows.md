# H2: nothing paged after 10,000 held windows

Area: Late data

## How it showed

After 28 hours of a hold, with an interval of 10 s, a host that had never missed a point breached and did not page.

## The cause

One range query has at most 10,000 windows, and a replay that had to start from the beginning never got further.

## The fix

A replay goes on in pieces, each from the state that the one before left.

## The tests

`TestAHostPagesAfterTenThousandHeldWindows`. It fails on 18c2b0d, and passes now.

## What it cost

A new leader replays the whole hold once, however long it is. A rule that reads recorded series still does so at every pass.

## What failed first

Nothing.

## How it was attacked

The test has both a raw and a recorded series.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
