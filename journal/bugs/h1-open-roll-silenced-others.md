# H1: an open roll silenced other hosts

Area: Late data

## How it showed

With the timers of [F2](f2-waits-ended-on-a-timer.md) simply removed, one sender of a lost node silenced its tenant. A host that had missed one scrape, a new pod and a dead host all went unpaged.

## The cause

A loss explains every gap in every series, and holds all series that have never been seen.

## The fix

The long wait is a loss of its own, which explains a gap only in a series that last came through the lost node and does not roam. Aggregates and absences wait for strangers, unless a series of another sender vouches for them.

## The tests

`TestASenderOfALostNodeDelaysNoOtherHost` in the simulation strikes four other hosts after 12 and after 25 minutes. On 18c2b0d it fails, as F2 does, and it passes now.

## What it cost

While there are strangers, a scan also lists the series that vouch, which are those with a gap.

## What failed first

Nothing.

## How it was attacked

A sender that is pointed at another node may send its newest points first, and would then no longer look like the lost node's. So a gap that began with the loss and ended within the last horizon is awaited in any series.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
