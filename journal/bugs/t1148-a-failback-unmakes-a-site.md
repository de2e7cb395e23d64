# T1148: a site that had once used its spare uplink was no longer a site

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It was a gap in the fix of [A20](a20-sites-behind-one-load-balancer-are-one.md), and 1a1dfa2e pages too.

A site wrote from another address for 6 s, and returned. It was cut off 45 s later, while others went on. All its hosts paged after 37 s.

## The cause

One return to an address marked it as a pool's for good.

## The rule, and the fix

A machine stops counting for a site only at its third change of address, and counts again after ten minutes without one.

## The tests

The failover in `TestASenderOfSeveralMachinesIsASourceOfItsOwn`.
