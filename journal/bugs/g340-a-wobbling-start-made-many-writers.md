# G340: one sender whose start time wobbled was taken for dozens of writers

Area: Tenants, strangers and overload

An outside test of 5805f5d4 found it. No release had it.

## How it showed

One OTLP sender gave as its start the present less an uptime in whole seconds. Of its gauge's 60 samples a query showed 25, marked incomplete. The rest lay in 40 halves.

## The cause

The fix of [G144](g144-two-processes-with-one-resource-mix-unnoticed.md) took any start before the latest, by however little, for another process that was still running.

## The fix

A gauge's two starts that are within a minute of each other are two processes only if [each has recurred](g360-many-processes-passed-for-one-that-wobbles.md), and they are not a whole number of seconds apart, give or take 50 ms. A plain threshold would have mixed the copies of a service that are deployed together. Counters need no such rule, since their values tell.

Gauges of two processes that have nothing but such starts to tell them apart still mix, as part of [E508](e508-two-senders-still-mix-in-one-series.md).

## The tests

`TestASenderWhoseStartWobblesIsOneWriter` and, for the other side, `TestGaugesOfProcessesThatStartedTogetherAreStoredApart` in `internal/intake`.
