# T1102: `rules apply` gave a new recorder an external label that its input never had

Area: Rules and the pager

An outside test of the fixes to the rules found it, on real processes. The fix of [T144](t144-recorded-series-doubled-by-the-move.md) caused it, and no release had it.

## How it showed

A tenant had moved a rule from a Prometheus with `cluster="eu-1"`. It later recorded `sum by (job) (queue)` of an OTLP metric, and alerted on `queue` divided by that. `apply` gave the recorder the label, so the sides did not match, and the alert never fired.

## The cause

Once one rule had the label, all new ones got it. The check for a mismatch took every sent metric to have it too.

## The fix

`apply` loads a file as it is, and only names the rules that will differ. That reopens T144 in part. The warnings go by the metrics that are really stored with the label.

## The test

`TestAMendedRuleGoesOnWithItsSeriesAndNoOtherGetsItsLabel` in `test/cluster`.
