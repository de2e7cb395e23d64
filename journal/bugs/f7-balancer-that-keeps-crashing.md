# F7: a load balancer that kept crashing was taken to be up

Area: Late data

## How it showed

HAProxy was down for 2.7 s and up for 1.2 s, for three minutes. Senders backed off and kept missing it: 199 false pages and 5 missed. No node logged anything.

## The cause

One probe that succeeded hid all failures of the last 4 s.

## The fix

Each observer follows its own probes (`ingress/flapping.go`). It is a sign if they both fail and succeed, and either most have failed for 4 s, or some have for over 8 s.
A single failure will not do, since a load balancer sends its share of probes to a dead node for some seconds. As with any failing probe, tenants that write as usual overrule it.

## The tests

`TestABalancerThatKeepsCrashingPagesNobody` in the simulation. It fails on 18c2b0d, and passes now. `TestProbesThatFailNowAndThen` has the patterns that must not count.

## What it cost

A load balancer that keeps one bad node in its pool holds a cluster of one or two tenants for ten minutes.

## What failed first

The first version took the recovery from a plain outage for flapping, and kept its sign for 3 s too long. A probe must now fail again after one has succeeded.

## How it was attacked

We tried an observer whose own probes all fail while those of the others succeed, which must not count.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
