# T1223: one agent that shares a wrong clock confirms it for every tenant

Area: Clocks

Harm: False pages

**This bug is open.**

## Known issue

A cluster that restarts with its clocks ahead can page for any tenant, if one sender makes the leap with it. That takes an agent which shares the wrong clock, and has a scrape queued from before.

## How it showed

An outside test of the fixes to the clocks found it. 1a1dfa2e pages too, as in [A33](a33-a-cluster-that-starts-with-its-clocks.md).

1. One tenant has three senders with the true time, which write each minute. Another has an agent on the node's machine.
2. The node restarts an hour ahead. 10 s after it is ready, the agent sends its old scrape, and then ones of the wrong time.
3. 96 s after the restart, the first tenant's `absent_over_time(up[5m])` pages. No scrape was missed.

`TestAnAgentThatLeapsWithTheNodeDoesNotConfirmTheDateForOtherTenants` is the marked test.

## The cause

`leapTrial.note` in internal/heartbeat/trailing.go takes any sender that trailed and is now punctual for a backlog that has caught up, and ends the whole trial.

## What could be done

Nothing was tried. The date could be confirmed for each tenant. But after a true stop, a tenant whose senders are always slow would then never confirm it, and its pages would stay late.
