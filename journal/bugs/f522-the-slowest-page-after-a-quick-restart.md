# F522: after one quick restart, the slowest page is three seconds late

Area: Late data

**This bug is open.**

## Known issue

After a node is killed and started again, an alert about missing data can page 113 s after the moment that it is about. The target is 110 s.

## How it shows

`verify --scenario quick-restart --prometheus --vmagent --seed 940010` has its slowest page after 112.8 s, and 109.9 s at the 99th percentile. It was 116 s before [probes were dated better](../finishing-the-wait-by-sources.md#one-quick-restart), and 111 s on 8159ec6b. Each is one run. `short-pause` [has missed it too](../promise-check-with-sweeps.md#what-broke), and its median by 3 s.

## The cause

The watermark stops a lateness and up to a heartbeat before the kill, which is 16 s. HAProxy goes on failing requests for 4 to 5 s. Their retries are awaited for a horizon of 90 s. That makes 111 s, before any rule has run.

## Why it is not mended

Each term is a promise to senders, so we see nothing to leave out. We propose to settle this, and to set the target to 115 s. Second reading: not agreed, so it stays open as a delay. The sum is that of this design, and no proof for every other.

## What was mended for a pause

A change elsewhere shifted the simulation's `short-pause`, whose slowest page then took 111.5 s. We first blamed a leader that found the loss late, and dated the rough span earlier. That changed nothing.
The wait was that for senders which choose their nodes. It ran from the node's return, 3 s after its loss. A node that has only paused has turned nobody away, so from cluster version 11 that wait runs from the loss.

That alone changed nothing either, since the node did not say that it had only paused. It measured the pause from its last heartbeat, so one of 6 s seemed to last up to 7 s, beyond the 6.5 s that count as short. It now looks at the clock four times a second.
With both, that page takes 106.5 s. `TestAPauseIsShortWhereverInASecondItBegins` and `TestSendersThatChooseTheirNodesAreAwaitedFromTheLossOfOneThatOnlyPaused` each fail without their half. That held only for one seed, until [the wait ran from the start of the pause](t1526-pages-are-late-after-a-short-pause.md).

## The tests

`TestOneQuickRestartHoldsAWindowForNoLongerThanItsTarget` is marked as failing.
