# G363: processes that differ only in their starts mix for their first two minutes

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

The gauges of two OTLP processes that differ only in their start times mix without a warning until one is two minutes old.

## How it showed

An outside test of 2787438a found it, and f5a61808 has it too. Two counters switched 13 times, and `increase` was 2,908 for at most 707.

## The cause

A leader left a start out of what it keeps until that was two minutes old, so that a sender whose start moves with each point costs nothing.

## What has been fixed

A counter's start counts at once, since few cumulative senders move it. `TestCountersOfProcessesThatHaveJustStartedAreStoredApart` in `internal/intake` shows it.

## What is left

Many senders give a gauge the time of its last point as its start. Each such sample would then go through the judge. `TestGaugesOfProcessesThatHaveJustStartedAreStoredApart` is marked as expected to fail.
