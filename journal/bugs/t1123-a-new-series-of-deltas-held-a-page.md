# T1123: a series of deltas that began after an outage held a true page, though nothing was lost

Area: Late data

## How it showed

An outside test of the fixes to pairs and SDK gaps found it, in 3 of 3 runs on real processes. It came from the fix of [T625](t625-a-deploy-in-an-outage-pages.md), and no release had it.

Two nodes of three restart from 0 to 6 s, and the SDK's retries get every export through. At 55 s a job counts its first order of a new kind, and at 60 s its orders stop. `sum(rate(orders[3m])) < 8` paged at 256 s, where 0.3.0 pages at 121 s.

## The cause

Any series of deltas whose first point came within two minutes after an outage was given the whole outage as its gap, in case it had been idle before. One new status code was enough.

The broken rule: no punctual page waits on a suspicion.

## The fix

That guess is undone. By reading, two neighbours held the page as well: one event before the outage and one after it, of one series or of two. So deltas with under three points have no gap, and do not stop in an outage.

The tester suggested that another series of the process which has no gap shows that nothing was dropped. The nodes report only the series that have gaps, so we did not try that. Deltas with three points or more that are idle across an outage still hold a page, as the tester saw in 0.3.0 too.

## The test

`TestRareDeltasBesideAnOutageHoldNoPage`.
