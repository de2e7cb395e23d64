# E541: a host that dies as its node pauses is not paged

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

With one node paused for 45 s, and later for a second or two at a time, 1 of 40 true pages had not come four minutes later. The senders wrote to the nodes' own addresses. A host died as the node paused, and its tenant got only `TidemarkSourceSilent`, for that node's address. This is probably E512.

## How it showed

An outside test of f5a61808 met it.

## The marked test

`TestHostsThatDieAsTheirNodePausesPage`, in `test/sim/alerts`, loses the page with a pause of 45 s and two dead hosts, as in [E512](e512-two-hosts-that-die-while-their-node-is.md). The outside run was not traced, so it may have had another cause.
