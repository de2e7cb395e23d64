# T1223: one agent that shares a wrong clock confirms it for every tenant

Area: Clocks

## The fix

[Each source now confirms a leap](../each-source-confirms-a-leap.md) for itself, by its own lag from before. The partitions do that, since they see all of a series. The rest of this page is about the intakes' trial, which is gone.

## How it showed

An outside test of the fixes to the clocks found it. 1a1dfa2e pages too, as in [A33](a33-a-cluster-that-starts-with-its-clocks.md).

1. One tenant has three senders with the true time, which write each minute. Another has an agent on the node's machine.
2. The node restarts an hour ahead. 10 s after it is ready, the agent sends its old scrape, and then ones of the wrong time.
3. 96 s after the restart, the first tenant's `absent_over_time(up[5m])` pages. No scrape was missed.

`TestAnAgentThatLeapsWithTheNodeDoesNotConfirmTheDateForOtherTenants` shows it.

## The cause

`leapTrial.note` in internal/heartbeat/trailing.go takes any sender that trailed and is now punctual for a backlog that has caught up, and ends the whole trial.

## What could be done

The date could be confirmed for each tenant. But after a true stop, a tenant whose senders are always slow would then never confirm it, and its pages would stay late.

## What was tried, and undone

A backlog from a true stop has points all through the leap, and an agent that leapt has none there. So we let a sender confirm the date only to within the longest time that its points skip. The watermark then kept to the true time beside such an agent. But after a true stop, three stories of `TestFaults` with agents that are always three minutes behind took 80 s longer than their limits to catch up. Two still did once a sender confirmed the date for its own tenant.

The likely cause is that each of several intakes sees only parts of a backlog, and so finds holes in it. A partition sees all of a series, and would be the place to ask.
