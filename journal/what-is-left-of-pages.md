# Which known limits of pages are faults?

Date: 2027-01-08. Status: current.

**Problem.** The section Pages of [the known limits](../docs/known-limits.md#pages) mixed delays with false and lost pages, and only the latter break a promise. Each row was judged by what the person on call gets.
Those on sources, probes, throttling and queues belong to the watermark, and are not here.

| Limit | It is | Now |
|---|---|---|
| An SDK's gap pages, or ends an alert. A long range pages after `recover` | False pages | [Fixed](pages-that-read-a-hole.md), but for three limits |
| The report after `recover` lacks the team's labels and ignores its silences | A page that can be lost | Fixed. It has the labels that its alerts share, and a tenant's pager also matches it by their name. An outside Alertmanager's silence by `alertname` lets it through, which is a true notice |
| A second silent source only changes a notice's text | A lost page | Fixed, as below |
| A spell that late points reveal, before one that has paged, gets no page | A lost page | Fixed, as below |
| Absences and wide aggregates wait. So do alerts on recorded series, groups with a `limit`, hosts that stop every night, and readers of an owed window | Delays, each with a notice after five minutes | Left |
| A cluster without `--alertmanager` pages nobody while most nodes are down | A delay. Every window is evaluated afterwards | Left |
| An alert that fired at a `--reset` is not resolved | A late resolution, bounded by the alert's lifetime | Left |
| An Alertmanager refuses an alert even bare and with its labels cut | A marked refusal. It is tried for good, logged, and counted as waiting | Left |
| An alert is too large for a receiver | Its group is notified, and says that it was shortened | Left |
| A pager is full, of alerts or of expired silences | A marked refusal | Left |
| A notification comes twice. One of Tidemark's own alerts resolves and fires again. During an upgrade a late resolution interrupts a page | Duplicates | Left |
| Groups that read each other see newer values when they catch up | No order between them is promised, as in Prometheus | Left |
| Holes that recorders left at cluster version 8 | Faults of the last release, whose log does not say where all of them are. They end as the ranges pass | Left, and no test marks them. A second reader agrees: finalizing stops new ones, the old ones are judged no worse than in that release, and its log has no place for an owed window or a held page |

## A second silent source

A label for the source would page once for each source of a cut uplink. A label for the minute in which the silence began would page twice when a cut straddles a minute, and again as its sources return one by one.
So the notices that are open decide. A sender that fell silent after the last of a route's notices began gets a new one, with the label `silent_since`. Those are in the log, so a new leader pages no more than the old.

## A spell that a later page has overtaken

Its own page cannot be sent: a destination knows an alert by its labels, so its resolution would end the page that is firing. Making the later page wait would give up the 150 s in which a true alert must come.
So the early transition notes which windows it has passed over, and a spell that the windows find there is opened as held. The [report](pages-that-read-a-hole.md) `TidemarkEarlierBreach` lists it.
If that happens twice to one alert in one hold, the spell that paged between them is listed too.
