# T820: a rule that added two counts failed while one was quiet

Area: Rules and the pager

## How it showed

An outside test of [T101's fix](t101-recorded-deltas-were-sampled.md) recorded `(sum(declined) or vector(0)) + (sum(timeouts) or vector(0))`. Both were deltas, and the last timeout was 20 minutes old. The rule failed, and the alert that read it never fired. No release had the fault.

## The cause

We refused to add deltas to other series, and took a selector that found nothing for such a series.

The broken rule: a rule that worked goes on giving the same series and pages, unless its result was wrong.

## The fix

The refusal is deleted, at no cost: such a sum is not marked as deltas, so it claims no count. Refusing only where other series are found would still have stopped rules that worked.

## The tests

`TestARuleThatCountsNoDeltasRecordsWhatItsQueryGives` compares such rules with their queries. `TestAlertsOnRecordedDeltasFireAsThoseOnTheDeltasDo` has the alert, on a real node.
