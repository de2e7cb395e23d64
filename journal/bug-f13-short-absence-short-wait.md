# F13: after a short absence of a node, senders get less than their retry horizon

**This bug is open.**

## How it shows

A node stops cleanly and comes straight back, while other senders are seen to use a load balancer. A sender that then waits over 25 s pages. So does a new sender that waits over 20 s after a node was away for seconds. Both have long been listed in on-call.md.

## The cause

The wait is in proportion to the absence (`roll.cleanStopEnd`, `loss.retriedBy`), since common senders back off in proportion to it.

## The test

`TestASenderWithALongFirstBackoffIsAwaitedAfterAShortAbsence`.

## What was tried

Nothing yet. The plan is to give both a whole horizon at cluster version 3. Every rolling restart would then delay doubtful alerts by 90 s, so the targets of `TestFaults` and `quick-restart` that rest on the short wait must be replaced with it.
