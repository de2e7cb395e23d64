# W2100: without `up`, a stamped series of one scrape can overlap its successor

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: HA pairs

**This bug is open.** It is what [W601](w601-a-pair-without-up-can-still-overlap.md) has left, and was found by reading.

## Known issue

If an HA pair's target has no `up` and stamps its samples, a series that is replaced after only one scrape can count beside its successor for an interval. In a rule, so can any series of a metric so large that a 32nd of it does not fit into a query's memory. No test shows it yet.

## The cause

One point and a marker cannot show that the marker is out of step, so nothing links it to the successor. Linking it anyway joined different targets. For the large metric, the rule gives up if the sample lacks the scrape and a slice is too large.
