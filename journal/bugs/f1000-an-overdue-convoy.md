# F1000: a convoy that was overdue before it had started crashed its node

Area: Tenants, strangers and overload

## How it showed

Six nodes shared five cores under load, and in two runs of five one of them ended. The one log that was kept showed a nil pointer in `convoy.(*trip).settle`. The bug was in no release.

## The cause

`Start` armed the timer that scatters a convoy after 5 ms, and only then set two fields that scattering uses. A thread that lost its core between those lines for so long found the timer already fired.
The tests ran on fake time, in which no timer fires while a goroutine runs, so the race detector saw nothing.

## The fix

The timer is armed last. `TestAConvoyMayBeOverdueBeforeItHasStarted` runs on real time with no patience at all, and failed at once.
