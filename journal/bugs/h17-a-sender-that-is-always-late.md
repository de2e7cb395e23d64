# H17: a sender that was always a little too late paged for good

Area: Late data

## How it showed

This is the part of [exception X2](../exceptions-for-senders.md) that has a sign. A sender's points always took 12 s to arrive, where its tenant's lateness was 3 s. An alert about missing data paged for its host, which was alive.

## The cause

A partition knew that this stream always came at that age, and used that to [hold nothing for it](../watermarks.md#slow-clocks), so that a slow clock could not stop alerts.

## The fix

If the steady age is within the tenant's retry horizon, each such request is a backlog like any other. The watermark stands until the points have passed it, and then stays behind them. Each waits for the next request for up to a horizon.

## The tests

`TestASenderThatIsAlwaysLatePagesOnlyOnceItsHostDies` on a real process, which fails on 16d2cac, and `TestTheWatermarkStaysBehindASenderThatIsAlwaysLate`.
Two rows of `TestFaults` [now demand](../changed-fault-tests.md#a-sender-that-is-always-late) the points of slow clocks too.

## What it cost

One such sender delays its tenant's aggregates and absences by its age and one interval, for as long as it sends. The tenant counts as held meanwhile, so its other alerts are evaluated early, which takes more processor time.
Replicas apply holds differently, so it needs cluster version 4. An age takes one and a half times the lateness to prove steady, and a window that was judged before then is not judged again.

## What failed first

Nothing.

## How it was attacked

A second reader found two senders that are always late and still paged: see [H21](h21-late-senders-without-a-steady-age.md). Requests that are cut differently were only read about: the series with the least hash names one request in each round, and one is enough.
