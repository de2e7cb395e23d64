# T1142: a site that wrote through three or more addresses paged when it was cut off

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [A20](a20-sites-behind-one-load-balancer-are-one.md), and no release had it.

A site of four hosts had a load balancer's name to itself, and took three addresses in turn. It was cut off while another site went on. All four hosts paged after 38 s.

## The cause

Only a pool of two was recognised. Each address became a site, the series roamed among them, and no wait counted a series that roams.

## The rule, and the fix

A silent common source awaits all the series that last came from it or its sites, even if they roam. So it does not matter whether a pool is recognised. One of any size now is, by its machines' changes of address.

## The tests

`TestASenderThatRoamsAmongSitesIsAwaitedWithTheirSource`, and the pools of `TestOneMachineStaysInTheCommonSource`.
