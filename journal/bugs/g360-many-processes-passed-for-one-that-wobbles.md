# G360: the gauges of seven or more processes that started together mixed again

Area: Tenants, strangers and overload

An outside test of 2787438a found it. It brought back a part of [G144](g144-two-processes-with-one-resource-mix-unnoticed.md).

## The cause

The fix of [G340](g340-a-wobbling-start-made-many-writers.md) took a start for a process's only if it was twice among the last twelve samples. With seven writers in turn, none ever was.

## The fix

A contest keeps a gauge's last 96 starts, which is enough for some dozens of processes. Among so many, a start that wobbles recurs by chance, so seven in eight must have recurred.

## The test

`TestGaugesOfProcessesThatStartedTogetherAreStoredApart` in `internal/intake` now has up to 24.
