# G200: half a second of jitter lets a late sample page falsely, and be misrecorded for good

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A late sample is not awaited in a window that it precedes only by coming early: by more than a fifth of its series' step, or than a third of the lateness.

## How it showed

An outside test of 566b0a45 found it.

- **Kind:** false page, and wrong answer
- **Takes:** an ordinary fault: one host's samples come 60 s late, and its timestamps are regular to within half a second. Default settings
- **Promise:** B1, B11. "In a window that a young gap can reach, nothing is recorded, and no alert starts, lasts or ends" (internal/rules/confirm.go).
- **Shown:** 2 of 2 runs. `--control` (on time) passes, and so does `--exact` (as late, without the jitter). f5a61808 has it too, so this is what is left of E540 and E502.

Host c reports every 15 s. The first of its late samples is 14.5 s after the one before, and 0.25 s before a window. It ends the breach.
`load > 5` with `for: 40s` pages in that window, and `sum(load)` is recorded as 10 for 2, in an answer that is complete.

The script aims at the window. By chance a cut meets it about once in (group interval / jitter), for each group. Timestamps in whole seconds, Telegraf's `collection_jitter` and SDKs' timers all have such jitter.

## The cause

Sure. `missedPoints` (internal/watermark/overdue.go) sets `Due` to the last point plus the *median* step. `GapsOf` drops a gap whose `Due` is after the window, and `missedIn` (internal/rules/gaps.go) takes `Due` for the first moment at which a point can be missing.
But `usualStep` calls a series regular if half of its steps are within 10% of the median. So with a step of a minute the point may be 6 s earlier, and the other half of the steps may have any length.

The gap should reach back to the last point plus the shortest recent step, less some slack, and go on ageing from `Due`. A punctual series loses nothing, since its next point has come by the time the window is evaluated.

## The same mistake elsewhere

Not looked for.

## The fix, in part

A gap reaches back by a fifth of the step, and by a third of the lateness at most, which is 5 s. The bound keeps a punctual series from ever waiting for a point that is not yet due. The gap ages as before.

To reach back further would have punctual series wait. A scraper's restart leaves one short step, so going by the shortest would delay a whole job's pages for five minutes.

## The test

`TestAPointThatIsLateAndALittleEarlyIsAwaited`. `TestAPointThatIsLateAndMuchTooEarlyIsAwaited` is an expected failure.
