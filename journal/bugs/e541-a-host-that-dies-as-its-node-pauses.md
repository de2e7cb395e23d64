# E541: a host that dies as its node pauses is not paged

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

With one node paused for 45 s, and later for a second or two at a time, 1 of 40 true pages had not come four minutes later. The senders wrote to the nodes' own addresses. A host died as the node paused, and its tenant got only `TidemarkSourceSilent`, for that node's address. This is probably E512. No test shows it yet.

## How it showed

An outside test of f5a61808 met it.
