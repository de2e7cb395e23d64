# T621: a new target's `up` of 0 does not wait for the pair's late half, and pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A new target's `up` of 0 does not wait for the pair's late half, and pages. It takes an ordinary fault.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, in which the pod starts before the cut, passed 1 of 1.

Two real Prometheus servers are a pair, each with its own `X-Tidemark-Source`. Half a's zone is cut off for 70 s, and Tidemark awaits it (`source_silent`). Ten seconds in, a pod starts in that zone. Half a scrapes it, and b cannot.

`up == 0` pages for the pod at 42 to 45 s, well within the horizon. An older target that b cannot reach either rightly waits. Once a's points have come, `up == 0` is true at no moment.

## The cause, as the tester gave it

By reading, and the control fits. `CheckSeries` in internal/query/scan/lagging.go goes by the halves that are stored. The pod has only b's, so `to-from` is 1, `isUp` is false, and it counts as one sender's complete series. `up == 0` is `unexposed` in rules/influence.go, so it does not wait for series never seen.

## The same mistake elsewhere, and a fix that would end its whole kind

A half that has never been seen can change an existing output, which no other unseen series can. Hold an `up` of 0 that has a replica label at `Unseen`, and at `Strangers()` while another half may be awaited.

## What has been tried

No fix has been tried yet.

## The test

`TestANewTargetsFailedScrapeWaitsForTheLateHalf` in `internal/query` shows it. It checks that the series is taken for complete, and does not wait for the page.
