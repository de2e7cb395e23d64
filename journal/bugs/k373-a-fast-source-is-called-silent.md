# K373: a source that comes back with a fast clock is called silent

Area: Clocks

**This bug is fixed.**

## How it showed

If the only agent of a source scrapes several hosts, and comes back from a pause with a clock that is over 10 minutes fast, the source stays silent while its requests get `clock_ahead`. Its alerts are withheld for up to `patience_seconds`, and the notice does not name the clock.

## The cause

A deferred request does not count as heard, since a relay's good points may be stuck behind it. So the wait is right. But nothing told the partitions why the source is not getting through.

## How it was closed

The sender is reported as turned away, as for [K371](k371-a-fast-agent-heads-a-relays-queue.md). The notice now names the clock, beside the silence with which the wait began.

## The tests

`TestAnAgentThatComesBackWithAFastClockIsNotCalledSilent` passes unchanged, and fails without the fix.

We expected the same of a clock that jumps while its agent runs, and were wrong (`TestAnAgentWhoseClockJumpsAheadWithholdsNoAlert`). That agent is heard for two more minutes, with 400s, and by then none of its series counts as running.
