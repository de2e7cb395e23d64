# T822: the zeros between recorded deltas kept an alert from firing

Area: Rules and the pager

## How it showed

An outside test of [T101's fix](t101-recorded-deltas-were-sampled.md) recorded sums of `errors` and `requests` every 5 s, from deltas that came every 10 s. Their ratio was 0.5 and NaN by turns, so an alert with `for: 20s` never fired. No release had the fault.

## The cause

An interval without a delta was recorded as 0.

The broken rule: between two deltas, a recorded series shows its last change, as its input does.

## The fix

A rule that drops the mark of deltas is no longer rewritten. One that keeps it is evaluated both as it is written and with its sums. Where the sum is 0 and the last change is not, the window is a pause, and gets neither a point nor a stale marker. A 0 that was sent is recorded, and so is the first point of a new series. A pause reaches the ruler as -0, which also passes through the API to a replay.

| Option | Why not |
|---|---|
| Leave empty intervals out of the query | `a + b` would lose the deltas of `a` wherever `b` has none, and the ruler would end the series. |
| Record no 0 at all | The last errors would show for five minutes after a sender had reported none. |

It costs such a rule a second evaluation.

## The tests

`TestAGroupThatIsFasterThanItsSenderShowsTheLastChange` compares a recorded count and a histogram with their inputs at each second. `TestAlertsOnRecordedDeltasFireAsThoseOnTheDeltasDo` has the alert, on a real node.
