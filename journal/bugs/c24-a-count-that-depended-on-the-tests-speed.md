# C24: a test of restored pairs counted one point more if it was slow

Area: Checking the fixes

This was a bug of a test, and not of the server.

## How it showed

`TestARestoreBringsBackThePointsOfBothHalves` failed in one of seven runs on crowded cores: the merged series had 21 points, and not 20.

## The cause

The test's points ended just before the present, and half `b` had the last. Once the preferred half's next point is overdue, the other's last stands in for it, until that half is overdue too.
That is meant, since the newest windows would otherwise be a point short. So the count was 21 if the new cluster preferred `a`, and was asked between about 15 and 26 s after the write.
Two backups and two restores can take that long. The same points, written to four nodes at ages from 0 to 129 s, gave 21 on three of them, and only at ages from 15 to 24 s.

## The fix

The points end two minutes before the test, so that the clock no longer matters. Both counts that it demands are the same.

## The tests

The test itself, which passed ten runs of ten.

## What it cost

Nothing.

## What failed first

Giving `a` one more point at the end, and demanding 21. That failed at once, because each cluster chooses for itself which half it prefers.

## How it was attacked

Only by the runs in [Running the tests again and again](../steady-tests.md).
