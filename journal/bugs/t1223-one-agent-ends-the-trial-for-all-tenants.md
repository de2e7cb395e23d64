# T1223: one agent that shares a wrong clock confirms it for every tenant

Area: Clocks

## How it showed

An outside test of the fixes to the clocks found it. 1a1dfa2e pages too, as in [A33](a33-a-cluster-that-starts-with-its-clocks.md).

1. One tenant has three senders with the true time, which write each minute. Another has an agent on the node's machine.
2. The node restarts an hour ahead. 10 s after it is ready, the agent sends its old scrape, and then ones of the wrong time.
3. 96 s after the restart, the first tenant's `absent_over_time(up[5m])` pages. No scrape was missed.

`TestAnAgentThatLeapsWithTheNodeDoesNotConfirmTheDateForOtherTenants` failed before the fix.

## The cause

`leapTrial.note` in internal/heartbeat/trailing.go took any sender that trailed and is now punctual for a backlog that has caught up, and ended the whole trial.

## The rule, and the fix

A sender proves only the time that its points go through. A backlog from a true stop has points all through the leap, and an agent that leapt has none there. So when a sender catches up, the date can be wrong by no more than the longest time that its points skip. If that is within a sender's usual lag, the date is confirmed. Otherwise the trial goes on for other tenants' senders that trail by no more.

It ends for that sender's own tenant, which is left to A33. At first it did not, and three stories of `TestFaults` took 80 s longer than their limits to catch up.

Confirming the date only tenant by tenant was weighed. But after a true stop, a tenant whose senders are always slow would never confirm it. `TestABacklogThroughATrueStopConfirmsTheDateForATenantThatIsAlwaysLate` guards that side.

## The cost

If every backlog that an intake sees after a true stop has a hole, a tenant whose senders are always late, by less than that hole, is evaluated by their time.
