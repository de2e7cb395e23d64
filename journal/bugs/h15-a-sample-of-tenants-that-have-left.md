# H15: once all sampled tenants had left, an outage of the load balancer was missed

Area: Late data

## How it showed

In the simulation, 32 tenants of 33 stopped for good at one moment. Fourteen minutes later the load balancer went down, and the last tenant's watermark passed its waiting points within seconds, although the probes failed.

## The cause

An observer follows the 32 tenants with the lowest hashes. Since [F2](f2-waits-ended-on-a-timer.md), those that stopped with a sign are never forgotten, so they kept every other tenant out of the sample.
Their sign lasts for good, and only a sampled tenant's silence [makes it young again](h12-old-sign-cut-an-outage-short.md). So no partition took the later outage for news.

## The fix

A tenant that is overdue is still followed, but leaves its place to a stand-in. In a real outage the stand-ins are the few tenants that write straight to a node, so one that was chosen after a moment does not count as having gone on at that moment.
Up to 128 absent tenants are kept. Beyond that, those that are part of no sign go first, and then those that left first.

## The tests

`TestAnOutageAfterAllSampledTenantsLeftPagesNobody`, the first case, failed before and passes now. `TestEachSampleThatLeavesIsANewSign` has five samples leave in turn, and `TestStandInsDoNotEndAnOutage` guards the other side.

## What it cost

An observer follows up to 160 tenants, where it followed 32. No format has changed.

## What failed first

The bound on absent tenants was first applied with each report. At the fifth departure it then dropped the newly absent, before they could become part of a sign.

## How it was attacked

A second reader ran its tests, and read the code for stand-ins that could begin a sign, end one or grow without bound. They found none, and played no new case.
