# T1446: a lone host with two exporters is awaited

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

A host that is alone in its source is taken for several if it has two exporters and no system exporter, or two system exporters of one kind, so its death sends `TidemarkSourceSilent` and pages two hours late. A `host` label avoids the first.

## How it showed

An outside test of the fixes to late data found it, on real processes. One host had exporters for PostgreSQL and Redis, and another a second node_exporter for slow collectors. Each died, and was awaited, as in 1a1dfa2e.

## The cause

Two machines behind forwarded ports send the same. These are the two histories of [T722](t722-hosts-that-differ-only-in-port-and-job.md), and we [chose the wait](../one-host-or-many.md), since the other answer pages falsely.

## The test

`TestALoneHostsTwoExportersAreOneMachine` is marked.
