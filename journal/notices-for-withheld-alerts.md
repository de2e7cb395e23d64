# How does a team hear of the pages that are withheld?

Date: 2027-01-08. Status: current, but excusing an SDK's gap has been replaced by [holding the page](pages-that-read-a-hole.md), and [a second silent source now pages anew](what-is-left-of-pages.md).

**Decision.** The early passes say which rules they keep back. The leaders of a tenant's groups pool that, and one of them sends a notice for each set of the rules' labels.

## The problem

A silent source is awaited for two hours, and hosts that were lost with a zone without any timer. If they are dead, that is the outage which most needs a page.
`TidemarkAlertsDelayed` came after five minutes, with fixed labels, named no alert, and the team could not act on it.

## The options

These were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| Who sends it? | The first node that withholds anything, after one call to each other node for all its tenants. A healthy cluster makes no call | Each group's leader for itself: they would overwrite each other's list. Asking tenant by tenant: 30,000 tenants, 8 leaders and 24 replicas make 5.8 million calls a round when the load balancer is down |
| Is the source a label? | No, an annotation. A cut uplink silences all of a tenant's sources, and should page once | A label, by which a second source would page anew. That now only changes the text of the notice that is firing |
| Would a rule fire that cannot be evaluated early, or whose recorded input waits? | It is taken to, so its notice comes early | Waiting five minutes, for the usual alert on a recorded error ratio |
| Do series that were never seen hold an aggregate? | For a retry horizon, if the sender is only silent. Absences wait unless a series of another sender vouches for them | Holding every aggregate for two hours. Or holding those in which a series has ended, which is all of them where pods come and go |

The last row is an assumption, and as first built it went too far. In the simulation a pod moved to a site that was cut off, and `count by (service) (...) < 5` paged falsely, which 8159ec6b would not have done.
So a count or sum that fires for being low now waits for a silent source, if a series of its group has a gap. `TestACountThatHasLostASeriesWaitsForASilentSourceAndIsNamed` has both sides.
We first left out lost zones, thinking that nothing moves there. Seed 18 of `TestCutSources` moved a pod into one that was only split off. A count that a recording rule takes does not wait.

The first version named every alert that was not yet decided. That included a sum over a healthy site, which was only a horizon late, so its team got a notice and then the page.
`TestOneNoticeForEachSetOfLabelsStandsForTheWithheldAlerts` found it. A rule is now named only if an awaited series, or a doubt that lasts as long, holds it.

## An SDK's gap

[Held pages](pages-that-read-a-hole.md) have replaced this design, and [a second source now pages anew](what-is-left-of-pages.md#a-second-silent-source).

An OpenTelemetry SDK drops an export after ten seconds, so Tidemark's own outage looks like the sender's. Excusing every gap within an outage would also excuse a host that really was down then,
whose agent would have kept its points. So a series remembers, in a spare bit of its source, that it came by OTLP, and only such a gap is excused.

Only windows inside the gap are excused. Excusing all whose range covers it would mute an hour's error ratio for an hour. The gaps come with the batch that a group reads after a hold, and no point is read for a series without that bit. A query for each alert that starts or ends was tried first, and took the scenario `batches` from one query to four.

At first only the group's own windows excused a gap, so an early pass paged for it if anything else still held the tenant. The nodes now list the gaps, and both judge by them.

### Excusing every alert lost true pages

The first design let no alert start or end in such a gap, and listed it in one notice with `severity="warning"`. It lost true pages three times: in the fault runs, for a host that had really paused, and for a real Collector that had dropped nothing.
That one's gauges came 4 s and 6 s apart, each longer step passed for a gap, and a full disk never paged. The tests had covered only even series, and no alert that a value proves.

Now `rules/lack.go` finds the selectors that fire an alert by lacking points, and only their gaps excuse it. An expression that it does not know pages. An alert is excused only as it would fire, so each is listed, and the notice has its rule's labels.
`TestWhateverTheStoredValuesProvePagesDespiteAGap` demands that each spell which Prometheus finds either pages, or is listed and fires with other values too.
The evidence is narrower as well. A gap must be unlike the series' earlier steps, and an outage is shut time or a blocked source, and no longer one lost node or one refusal.

A process that really is down for just the outage still gets the notice in place of its page. Nothing that Tidemark has tells it from an SDK that dropped its points.

Two more cases are left. The outages and the list are in the memory of the group's leader, so a change of leader just as the hold ends pages as before, or loses the notice.
A gap that is read through a recording rule pages.

## On real processes

Six nodes in three zones stood behind HAProxy, with 30 hosts that send no stale markers, and default settings. These are the seconds from the fault to each page, in one run each. A star marks the notice that names the alert.

| Fault | `disk_used > 0.9` | `max(disk_used) > 0.9` | A healthy zone's sum | Error ratio | Silent host |
|---|---|---|---|---|---|
| Only ten hosts die | 22 | 28 | 23 | 28 | 57 |
| Nodes restart in turn | 22 | 28 | 23 | 28 | 56 |
| A node goes dark | 28 | 22 | 97 | 97 | 97 |
| A zone goes dark | 25 | 21 | 109 | 100* | 100* |
| A zone is killed | 21 | 25 | 111 | 94* | 94* |

When the tenant's uplink was cut for three minutes, the notice came after 104 s, no host paged as silent, and a breach during the cut paged afterwards.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- An SDK's gap can end a firing alert. A sender without a `User-Agent` is no SDK, so no story of the second checker exercises `TidemarkOutageGap`.
- Which counts fire for being low is a heuristic, which `TestCutSources` checks and the oracle of expressions does not.
- `avg by (instance)` of a scraped host still waits for a failing neighbour, unless `X-Forwarded-For` tells them apart. Giving a failed request's trouble its source would end that for named sources.
- The author did not run HAProxy in TCP mode, a cut of 30 minutes, or the notice for an expired token.
