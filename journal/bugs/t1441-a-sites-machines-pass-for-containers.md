# T1441: a site's machines pass for its scraper's containers

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on real processes. It came from [the facts about machines](../one-host-or-many.md), which no release had. A site whose scraper had a cAdvisor fell silent, and every machine paged. It took either of these:

- Machines at 172.31 addresses, with a container of the same name as one of the scraper's.
- Remote databases, whose exporters ran on the scraper in containers that were named after them.

## The cause

A target with the name of a listed container was taken to be that container. That was a guess.

## The fix

It is undone, and a list of containers shows nothing about targets. To drop only the rule for addresses would have left the databases paging.

**The cost:** [T1141](t1141-one-host-of-a-fleet-becomes-a-site.md) is open again for a host that lists its containers.

## The test

`TestASendersOwnSystemAndContainersHideNoOtherMachines` has both cases, which failed before.
