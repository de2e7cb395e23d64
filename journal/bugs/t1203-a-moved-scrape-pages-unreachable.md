# T1203: `TidemarkUnreachable` pages for a cluster whose scrape has moved

Area: Old copies of the catalog, and late calls

## How it showed

An outside test of the fixes to teams' controls ran the shipped rules in `promtool`, and moved a healthy cluster's scrape out of a job that had other targets. The alert fired for the old job, even ten hours later. No release had it.

## The cause

The fix of [T1071](t1071-an-outage-hides-from-the-shipped-alerts.md) asked only that the job still had some target. **Only a failed scrape of a node shows that a cluster is unreachable.**

## The fix

The rule asks for `up == 0` at a target that has had Tidemark's metric within a day.

## The cost

Beside a cluster that answers, one is not noticed if all its targets vanish from discovery or return under new addresses and never answer. The last release did not notice it either.

## The test

`TestAClusterThatRefusesItsScrapesPagesBesideOneThatAnswers`, in `test/cluster`.
