# T621: a new target's `up` of 0 does not wait for the pair's late half, and pages

Area: Late data

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, in which the pod starts before the cut, passed 1 of 1.

Two real Prometheus servers are a pair, each with its own `X-Tidemark-Source`. Half a's zone is cut off for 70 s, and Tidemark awaits it (`source_silent`). Ten seconds in, a pod starts in that zone. Half a scrapes it, and b cannot.

`up == 0` pages for the pod at 42 to 45 s, well within the horizon. An older target that b cannot reach either rightly waits. Once a's points have come, `up == 0` is true at no moment.

## The cause

`CheckSeries` in `query/scan` went by the halves that are stored. The pod had only b's, so it counted as one sender's complete series. And `up == 0` does not wait for series that have never been seen, since those would be other alerts.

The broken rule: an early pass decides only what late points cannot change. A half that has never been seen can change an existing series.

## The fix

`unseenHalf` holds a lone half's failed scrape for as long as series that have never been seen are awaited. It does so only if the half had scraped the target at most twice when the trouble began. Of an older target the other half would have sent a point by then.

We rejected holding every `up` of 0 that has a replica label. Many single servers have that label, and each silent source would hold all their pages.

It costs this: a target that is new in a trouble, and really is down, waits as an older target of a pair does. That also holds for a single server with a replica label, since nothing says that the silent source is not its partner.

## The tests

`TestANewTargetsFailedScrapeWaitsForTheLateHalf`, and for the other side `TestAFailedScrapeDoesNotWaitForAHalfThatHasNeverHadItsOldTarget`.
