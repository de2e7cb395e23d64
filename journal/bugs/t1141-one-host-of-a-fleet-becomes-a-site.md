# T1141: one host becomes a site, so its death is awaited for two hours

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open** for three or more names that no other sender uses.

## Known issue

A host that scrapes three or more containers in one job, under names that no other host uses, is taken for a site, so its death sends `TidemarkSourceSilent` and pages two hours late. Commit 1a1dfa2e paged on time while others of its source went on. A `host` or `node` label on all its series avoids it.

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [A20](a20-sites-behind-one-load-balancer-are-one.md), and no release had it.

Four hosts had an agent each, behind a load balancer that set `X-Forwarded-For`. One died, and only `TidemarkSourceSilent` came. It was enough that each agent pinged two targets, scraped two containers by name, or scraped an application on `localhost` that counts requests by `host`.

## The cause

Two names in one job were taken for two machines.

## The rule, and the fix

A site needs three machines of its own in one job. A name that keeps coming from other addresses too is not its own. Nor are the targets of a job with `probe_*` metrics, or a `host` that is scraped from `localhost` and is not on `up`.

## Two histories

1. A host scrapes its containers `app-1`, `app-2` and `app-3`. It dies, and must page.
2. A site's Prometheus scrapes three machines of those names. It is cut off, and nothing must page.

The requests are the same bytes from one address. 1a1dfa2e answered both as the first, which was A20. The pair does not cover senders whose metrics, such as `node_boot_time_seconds`, show how many machines there are.

## The second reader's verdict

A second reader found that the histories hold where the series name their targets only by `instance`, and say nothing of the machine: the requests and the silence are the same, and the answers must differ. They do not show that no fix is possible for the whole known issue, since a machine's own metrics are evidence, as the page admits. Nor do they justify the number three, since the same pair can be written with two names, which get the opposite answer. So the threshold is a choice between late pages and false ones, and for this host it is worse than 1a1dfa2e.

## The tests

`TestOneMachineStaysInTheCommonSource` has each case, also with more names. `TestAHostWithThreeContainersOfItsOwnIsNoSite` is marked.

## What a machine's own metrics add

Commit 9c7fefc0 counted the containers that the runtime of a sender's only system lists as that machine. Real sites then paged falsely ([T1441](t1441-a-sites-machines-pass-for-containers.md)), so it was undone. `TestAHostThatListsItsContainersIsNoSite` is marked.

One system alone is not enough. Give the sender in both histories a node_exporter on its own machine, and the bytes are still the same. So that host is awaited, since the other answer pages falsely.

## A later verdict

A second reader agrees that one system exporter does not part the histories, since a site's scraper may have the only one. But a listed container has a twin too: exporters in containers that are named after the remote machines which they report, or machines at 172.31 addresses that run a container of the same name as the scraper's. On a real node such a site paged for every machine when it fell silent (T1441), so this part of the fix is a choice between the two faults, and not a proof.

That part has been undone.
