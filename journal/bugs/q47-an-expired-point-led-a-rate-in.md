# Q47: an expired point could lead a pair's `rate` in

Area: Checking the fixes

## How it showed

We found it by reading the fix of [Q40](q40-a-pair-stretches-a-burst.md). Let the preferred half's last point have just expired, and the other half's first be the oldest that is kept. No query returns the first of the two, yet `increase` over 30 s showed the rise between them, until the point had left the disk.

## The cause

The merge reads the halves with a margin, and that reached past the tenant's retention. The merged points were cut to the range, but the halves' own now go back one and a half intervals further.

## The fix

The margin ends where the retention does. Deleted points were never in it, since each half is read like any other series.

## The tests

`TestAPairsRateIsNotLedInByAnExpiredPoint` in `internal/query` failed without the fix.

## What it cost

The merge chooses among a pair's oldest points without the expired ones, as it did already once those had left the disk. That holds at every cluster version.

## How it was attacked

A second reader read the fix and found no fault. They made no histories of their own for it.
