# A gap is confirmed before it changes an alert

Date: 2027-01-10. Status: current, but which rules ask for gaps, and what those hold, is [replaced](late-samples.md).

The watermark waits only for a failure that it has seen. A sender that fails unseen leaves the same record as a dead one until it tries again, and each attempt to guess which it is has had bugs.
Confirmation needs no guess.

**No alert starts or ends in a window because of a gap, until that gap is as old as the tenant's `confirm_seconds`.** [The manual](../docs/rules.md#confirmation) says which alerts that delays.

## How

- A rule asks for gaps only in a window in which one of its alerts would become pending, fire or end. The nodes that hold the series answer from their timestamps alone. Nothing is kept about a sender.
- If a young gap could be the cause, the rule stays at that window, in a lane of its own, and evaluates it again. So the alerts are those of a rule that saw all points at once, if the points come in time.
- Meanwhile early passes page for the rule's other alerts.
- A recording rule does not wait. An alert on its series waits for the gaps of its inputs, and [short records change no alert](short-records.md).
- A gap does not age while Tidemark itself is out of its sender's reach.

The oracle is `TestFailuresThatNothingSeesStartAndEndNoAlert`. It hides random points for less than the confirmation, and requires the pages of a run in which none was hidden.

## What was tried

| Way | Why not |
|---|---|
| Keep the one alert as it is, and let its rule go on | A true gap that ends before it is confirmed never pages |
| Judge a series by the watermark's outlook | That waits for series whose gap cannot have the effect in question |
| Let the alert on a recorded series only wait | The short records are still there afterwards, so it pages falsely, only later |
| Judge it by the recorder's expression alone | After an edit that expression is another, and a sender may write the metric too. True pages were late or lost |

Two lanes of one group that began at one instant made the simulation differ between runs of a seed. Commits are now ordered by lane.

## What it costs

A rule whose alerts stay as they are makes no more queries than before: `TestARuleWhoseAlertsStayAsTheyAreAsksForNoGaps`.

`TestWhatItCostsWhenAllTenantsWaitForConfirmation` has 30,000 tenants wait at once, each with a group of two rules every 30 s. It has the real scheduler and a stand-in for the query engine, and ran once, on busy cores.

| | Queries for each tenant in 90 s | Cores |
|---|---|---|
| In health | 3.0 | 0.36 |
| While all wait | 18.6 | 1.52 |

In `BenchmarkGaps` the real engine takes 0.4 ms to ask for the gaps of one series, and 3.4 ms for 1,000. The rule itself takes 0.3 and 1.6 ms.
So those 6,200 queries a second would take about 2.5 cores in all if each read one series. That has not been run on real nodes.

A lane that waits used to try its window, and then run an early pass that began with the same one. The pass now goes first, and the try is left out if each rule still waits. With 3,000 tenants that took the queries from 18.6 to 13.3, and the cores from 0.16 to 0.14, in one run each.
Remembering a gap until it is confirmed would save most of the rest. We left it, since a true page whose gap was filled would then wait out the whole confirmation.

## An outside test

A tester who had written none of this compared the default with `confirm_seconds=0`, which is the last release's speed, on three real schedulers with Prometheus's engine. There were 19 alerts and two recorders: thresholds with `for` and `keep_firing_for`, rates, a ratio, `topk`, a join, deltas, and slow and irregular series. Of eight hosts, five came and went without stale markers.

| History | Seeds | Pages |
|---|---|---|
| Churn alone | 20 | The same starts and ends. Late without need: [U516](bugs/u516-a-final-breach-waited-for-confirmation.md) and [U517](bugs/u517-a-rule-that-joins-a-waiting-lane.md), both fixed |
| A failover, a restart of all nodes, or a new rule in the group, every few minutes | 8 each | The same starts and ends, and no more were late than with churn alone |
| Confirmation begins in mid-run, as when an upgrade is finalized | 8 | The same starts and ends |
| The group's interval changes | 20 | The same starts and ends, but healthy hosts paged up to 48 s late: [U512](bugs/u512-an-edit-waits-for-confirmation.md) |
| The group is deleted | 8 | Alerts whose end was waiting ended with the deletion. One that had ended and begun again meanwhile paged once, not twice |

An alert whose own pending spell ends in a gap also holds its next spell until that is confirmed. That made sparse deltas with a `for` page an interval late in 3 of 20 seeds, and we left it.

Then one host was cut off unseen for 20 to 100 s, in 12 seeds, under 27 alerts that a gap could tip. They had `time() - timestamp`, `or vector(0)`, shares of a sum, subqueries, `label_replace`, templated labels and recorded series. Those on regular raw series gave no false page, and nor did a threshold or an average of records. Records that are read later did ([U513](bugs/u513-records-of-a-filled-gap-page-later.md)), and so did an irregular series ([U514](bugs/u514-no-confirmation-for-irregular-or-slow-series.md)).

The gaps of pairs and the notices for each rule were only read, and no real node was run.

## What it does not cover

- A series that has never been seen, or that ended with a stale marker.
- A gap that only hides a breach, or keeps an alert as it is. No alert changes then, so nothing asks.
- A selector whose check for gaps is over a query's limit goes by the stored points.
- [Some readers of records](short-records.md#what-it-does-not-cover).
- Where a rule has no early passes, its other alerts wait with it, and so do rules that read its `ALERTS`.

## A try during a hold put off the next

The simulation with 500 seeds found rules that stood still for 6 to 8 s after a hold had ended: seed 348 of `TestSimulation`, and seed 24 of `TestFleets/mixed`. A waiting rule pauses for up to 30 s between tries. It counted that from the clock, so a try late in a hold outlasted the hold. It now counts from the watermark, which is the same in health.
