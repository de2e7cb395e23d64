# H21: a sender that was always late still paged, if its age wandered or it collected its points

Area: Late data

## How it showed

We attacked [H17](h17-a-sender-that-is-always-late.md) with two senders whose points always come behind the watermark, and within the horizon. The watermark went on passing the points of both.

1. One's points were 25 to 60 s old, with another age in each request.
2. One collected its points and sent them together, so that the newest of each request were fresh.

## The cause

An age counted as steady only within a third of the lateness. And only the hold for a request's newest points waited for the next request. The one for its oldest ended after 10 s.

## The fix

Any two ages within the horizon count as alike, since the watermark can wait for both. The hold for the oldest points names a series too, so a partition that finds them always late keeps it until that series is written again.

## The tests

`TestTheWatermarkStaysBehindALateSenderWhoseAgeWanders`, and `TestASenderThatCollectsItsPointsPagesOnlyOnceItsHostDies` on a real process. Both fail without the fix.

## What it cost

Such senders now delay their tenant's aggregates and absences, as in H17. One that collects does so by up to twice its interval. It needs cluster version 4. As before, a sender's first late requests can page.

## What failed first

Nothing.

## How it was attacked

A second reader ran its unit test, and otherwise only read it. No fault was found. The wait for a next request ends a horizon after the last, so a sender that dies holds nothing for long.
Any age within the horizon keeps a stream on record, so a backlog that came behind the watermark for half a minute also counts as always late for some minutes. That can delay a page, but not cause one.
