# How does a sender get past the series limit?

Date: 2027-01-01. Status: current.

**Decision.** The refusal stays a 503. Tidemark pages the tenant with the sender, the series and the one command that ends it, and the tenant can run that command without an administrator.

## The problem

With 300 new series and room for 50, a real Prometheus retried one batch for ever, and all its other data queued behind that batch. Removing the bad target did not help, because the batch was already in the queue.
A real page came 31 minutes late. The way out, `over_series_limit: reject`, existed, but only an administrator could set it, and nothing told the tenant until `TidemarkAlertsDelayed` five minutes later.

## The options

| Option | Verdict |
|---|---|
| Reject by default | It loses points that a higher limit would have saved, without anyone choosing that. Not built. |
| Reject by itself after some minutes | The same loss, later, and one more timer. Not built. |
| Tell the tenant, and let it reject one metric | Kept. |
| Tell the tenant, and let it reject all that has no room | Kept too. One metric is not enough when a new target brings sixty of them, or when the tenant is still full and an innocent pod starts. |

A rejected metric's new series get 400 even when there is room. Otherwise a label that never repeats would take each place as it came free, and the tenant would stay full.

**Who raises the alert.** The intake that refuses knows first, but behind a load balancer three intakes would each raise and resolve the same alert. The ruler's watchdog sees only tenants that have rules.
Each refusal was already in the partitions' logs, with its sender and the labels that its series share, because the watermark needs those. So the leader of the tenant's first partition reads it from there, and nothing new is stored or sent.

## What it showed

The explanation of a watermark kept one trouble of each kind, and an abandoned upload is of the same kind as a refusal of new series, so one could hide the other. Each limit is now listed by itself.

`TestATenantFreesAPrometheusThatIsStuckOnTheSeriesLimit` repeats the story with a real Prometheus, Alertmanager and browser, and with only the tenant's token. It runs the command that it finds in the alert.

The Alerts page said "Not evaluated yet" above an alert that was firing, and nothing of the host that was waiting. Each rule now reports how far it has been judged, and which series it awaits.
The first screenshot of that listed 74 awaited series where one was expected: a backfill had made every healthy host look as if it were catching up. A backfill no longer does.

**Left.** A refused backfill raises no alert, since it holds no watermark. If several senders are stuck, the alert names the latest.
