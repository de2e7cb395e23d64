# H9: a hold that outlasted the retention paged falsely

Area: Late data

## How it showed

With a short retention and a sender that was stuck for longer, `absent_over_time` paged for a host that had never missed a point.

## The cause

The waiting windows were evaluated after their points had expired.

## The fix

A rule passes over a late window whose range reaches into expired time (`rules/expiry.go`), both early and in its own turn, and shows an error for it. Firing alerts stay, and pending ones begin again.
Keeping the points instead would let one stuck sender fill the disks.

## The tests

`TestAHoldThatOutlastsTheRetentionPagesNobody` on a real process. It fails on 18c2b0d, and passes now. `TestWhichWindowsHaveExpired` has the edges.

## What it cost

What happened in such a window is never paged, unless it was paged early.

## What failed first

Nothing.

## How it was attacked

A rule that reads further back than the retention always lacks points, and must not be passed over for that. So a range counts for half the retention at most.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
