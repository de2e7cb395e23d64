# E344: a dead man's switch is fed for six hours after Tidemark has died

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** an ordinary fault: all nodes stop, or lose their way to an outside Alertmanager
- **Promise:** "Tidemark runs Prometheus's alerting and recording rules unchanged. It differs in *when* it runs them" (docs/rules.md). "Rules mean what they do in Prometheus" (PROMISES.md, R2).
- **Shown:** 3 of 3 runs. The control, with the tenant's own pager, passed 1 of 1.

Most Kubernetes set-ups have an alert that always fires, `Watchdog` with `vector(1)`. Alertmanager passes it to an outside service, which pages when it stops coming. That is how a team hears that its alerting is dead.

The rule loads without a word. Then the node is killed. Alertmanager holds the alert with an `endsAt` six hours ahead, and goes on sending heartbeats. For that long no alert can fire, and the one page that would say so does not come.

In one run beside Prometheus, both were killed at once. Prometheus's heartbeats stopped after 221 s. Tidemark's still came at the run's end, 400 s later.

R10 promises the six hours, for good reason. But the manual never says what that does to such an alert, and its guide to moving has all rules leave Prometheus.

## The cause

Every firing alert gets the same end, whatever it is for (internal/notify).

## The fix

At an outside Alertmanager, the alert of a rule without a selector ends four minutes ahead, as Prometheus's does. So an outage of over four minutes resolves it, and it is notified again afterwards.

A heartbeat that reads series, such as `count(up) > 0`, cannot be told from any other alert, and keeps the six hours. The manual says which kind to use.

## The test

`TestOnlyAnAlertThatReadsNoSeriesLapsesSoonAfterTidemarkStops`. The run above now passes.
