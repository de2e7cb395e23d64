# Q517: a joined window dropped the last point before a reset

Area: Checking the fixes

[One whole half for each window](../one-whole-half.md) caused it, and no release had it.

## How it showed

A target restarted just after a takeover, and its `rate` over a minute read 3.8, where either server had 7.6 or more.

## The cause

A joined window drops one inner point beside its cut, to keep the mean gap up. That changes no rise, unless a reset follows the point.

## The fix

A point beside a reset stays. `TestAllCountersOfATargetHaveTheSameEdgesThoughItRestarts` failed without that. Such a window has a lower mean gap, so PromQL may stretch it less, as in [P32](p32-a-pairs-rate-dips.md#the-cause).
