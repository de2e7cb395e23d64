# T1147: a sender that shared its count with nobody was awaited, because two others shared another

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [T700](t700-a-site-of-shared-deltas-is-not-awaited.md), and no release had it.

Two named sources added to the Datadog count `orders`. A third alone sent `invoices`, and died. `absent_over_time(invoices[30s])` had not paged after 300 s.

## The cause

A series remembers that it is shared, but not by whom. So any shared delta of the tenant counted.

## The rule, and the fix

A source is awaited for its shares only once an intake has had one of its deltas from another source too. That opens T700 again for sources that never write to the same node.

That rule has since been taken out. [Every source with a name is awaited](../a-name-is-believed.md), so such a sender now gets `TidemarkSourceSilent` by design.

## The tests

`TestALoneSenderOfADeltaIsNoticedWhenItDiesAndPagesOnceReleased`.
