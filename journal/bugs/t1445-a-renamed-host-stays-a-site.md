# T1445: a renamed host stays a site

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open** for a request with live points under both names.

## Known issue

A host becomes a site if one request has its system exporter's samples under an old name and a new one, and no stale marker, so its death can send `TidemarkSourceSilent` and page two hours late. A backlog from the time of a rename can have that. Commit 1a1dfa2e paged on time. A `host` label that does not change avoids it.

## How it showed

An outside test of the fixes to late data found it, on real processes. It came from [the facts about machines](../one-host-or-many.md), which no release had. A host's node_exporter got another `instance`, so one request had the old name's stale markers and the new name's points. It also scraped a container. It died three minutes later, and was awaited.

## The cause

Two systems in one request make a site, for as long as its address is heard. A stale marker counted as a system.

## The fix

A request that ends a system exporter's series shows no two systems. It costs a look at each series' last point, in requests that have two.

The rule itself stays. Without it, the cut of any site of two hosts pages falsely ([A20](a20-sites-behind-one-load-balancer-are-one.md)), which is worse than what is left here. To forget such a site after a minute was weighed, but a real one whose exporters seldom share a request would come and go.

## The tests

`TestStaleMarkersOfAnOldNameMakeNoSite` failed before. `TestABacklogWithAHostsOldAndNewNameMakesNoSite` is marked.
