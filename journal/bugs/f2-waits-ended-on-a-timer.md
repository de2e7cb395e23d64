# F2: every wait ended after ten minutes, though its cause went on

Area: Late data

## How it showed

Also known as P16. Four faults were kept up for 12 to 14 minutes on real clusters. Each paged falsely, and lost real pages too, since a window is judged only once.

| Fault | False pages | Missed | The sign that was still there |
|---|---|---|---|
| The only node of three senders was down | 20 | 244 | Their series had not turned up |
| The load balancer was down | 25 | 398 | Its health checks had stopped |
| The same, while one tenant wrote directly | 18 | 245 | Probes failed |
| Five nodes split into two and three | 269 | 123 | Heartbeats said so |

## The cause

Four timers, in the roll call, the split's freeze and the watch on the load balancer. They were there to bound the delay of pages, but a page may be late and never false.

## The fix

A wait now ends on evidence: the data arrives, a horizon passes after the sign has ended, or an operator releases the tenant. Taking the timers out is not enough, since an ordinary loss
holds every alert that is in any doubt ([H1](h1-open-roll-silenced-others.md)), and a wrong sign would hold every tenant for ever. So a wait that outlasts the old ten minutes narrows to what its sign can touch.

- **A lost node.** The series that knew only that node, and are silent without a stale marker, are *stranded*. They get a second loss without a deadline (`watermark/stranded.go`). Readers await only those series, and the new
  ones that their senders may hold, which we call *strangers*. Removing the node starts a last ten minutes, and does not end the wait at once, because a wiped node is removed too.
- **The load balancer.** Its sign lasts while a tenant that stopped with it is silent. After ten minutes the loss holds only tenants with series that have been silent since (`watermark/unreachable.go`).
- **A split** holds for as long as heartbeats report it. Nothing says which senders are on the far side, so it cannot narrow.

Strangers hold aggregates and absences, unless those name another sender's host. A name alone proves nothing, as the host may be new and behind the waiting sender. So a series of that host has to *vouch* for the absence.

`TidemarkAlertsDelayed` fires throughout, and now names the remedy.

One tick switches a partition to these rules, once the cluster is at version 3. Each loss remembers under which rules it began, or the switch could revive one and move a watermark back.
The bounded roll call stays beside the new wait: it is what covers series that roam, and replicas must still apply old logs as the last release does.

One case of P16 has no sign, and cannot be mended: a lone tenant whose senders reach nothing, while health checks go on. The cluster sees exactly what it would see if those hosts had died.

## The tests

`TestAnOutageOfOverTenMinutesPagesNobody` in the simulation, `TestASplitHoldsForAsLongAsItLasts` and `TestOneDirectWriterDoesNotEndAnOutage` tell the four stories. They fail on 18c2b0d, and pass now.
The scenarios `stranded` and `unreachable` have each way for a wait to end, and `TestEachRemedyEndsTheWaitForALostNode` tries a release, a return and a removal after 70 minutes.

We ran two of the cases again on three real nodes, with HAProxy, a real Prometheus and default settings.

- **Prometheus knew only a node that was down for 23 minutes.** `TidemarkAlertsDelayed` came after five. Fourteen minutes in, another sender's host breached and a third died. They paged after 25 and 45 s, of which the second rule's range is 25.
  A breach of one minute behind Prometheus paged 93 s after the node was back. There was no false page.
- **HAProxy was down for 21 minutes.** `TidemarkAlertsDelayed` came after five, and a breach of one minute paged 93 s after HAProxy was back. There was no false page.
  A first run of this did page for all ten hosts, because Prometheus had dropped twelve minutes of points as not worth retrying. The nodes counted no refusal and no late point. Other programs were using nearby ports, so one
  probably answered in HAProxy's place, but we had not kept Prometheus's log. The second run had a network namespace of its own, and Prometheus dropped nothing.

Tests that demanded the old limits [were changed](../changed-fault-tests.md#waits-that-end-on-evidence).

## What it cost

Availability of pages. A host that dies together with its only node pages only when somebody acts, and its tenant's wide aggregates and absences wait as long. A pod that ended without a stale marker
in the five minutes before has the same effect, if its requests never changed nodes. Two nodes of five that lose power look like a split, and hold every tenant until they are back.

Stranded series are not forgotten, so they count towards `max_series`. Each replica counts them every 10 s while it waits. Ticks, heartbeats, snapshots and outlooks have new fields at cluster version 3.

## What failed first

A first draft excused tenants from the load balancer's wait one by one, as their series were seen. On reading it again we saw that a tenant without any series in a partition would never be excused there, so it now lists those that are held.
The count of series through "any intake" first took in the output of rules too, which held a healthy tenant for its resolved alerts. `TestATenantThatWritesIsNotHeldForThoseThatLeft` caught that.

## How it was attacked

We ran the simulation's 500 seeds and its mixed faults. We also tried a node that is wiped, removed, back for seconds, or released and then lost again, and a finalization in the middle of a wait.

A second reader ran the first tests again as they were written, and tried ordinary events on three real nodes. A host and then two whole tenants that were switched off paged after 15 s, with a lateness of 8 s.
A rolling restart and a wiped node, each with a host that had just died, left no hold. A node that was killed for good 20 s after one of its hosts had died held that tenant, as this page says, and `TidemarkAlertsDelayed` came.
A sign that lasts for good did break the next outage: see [H12](h12-old-sign-cut-an-outage-short.md). Long holds under load, and across a resharding, were not attacked.
