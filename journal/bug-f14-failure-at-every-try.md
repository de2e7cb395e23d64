# F14: a sender that meets a new failure at every try is given up

**This bug is open.**

## How it shows

Nodes restart in turn, a minute apart, and each try of one sender happens to meet a restart. Its points are given up a horizon after the first, and its alerts page.

## The cause

Each loss has a ceiling of its own, and passes on earlier ones for three minutes at most, or not at all. So a run of failures delays alerts and does not stop them.

## The test

`TestASenderThatMeetsANewFailureAtEveryTryIsAwaited`.

## What was tried

Nothing yet. Letting every loss extend the one before would stop all doubtful alerts for as long as one node keeps crashing. It could be narrowed to the series that have been silent since the first loss, as the wait for the load balancer is.
