# Q4: a pair paged when only its preferred half lost a target

Area: Queries, the UI and the commands

## How it showed

`up == 0` held for as long as the preferred half could not reach a target, although the other half reported 1, and its points stood in for all the target's other series.

## The cause

The merge went by times alone. A 0 is a point, so the preferred half had missed nothing.

## The fix

For the metric `up`, a 0 counts as a missed scrape if another half's last scrape is recent and succeeded, and its next has not failed. That half's points then stand in.

Taking the maximum of both halves would need a rule for how long a dead half's last 1 counts, which is this one. It is one of six bugs in the merge of a pair, which [the page of Q6](q6-pair-has-no-rate.md) describes as a whole.

## The tests

`TestAPairDoesNotPageForATargetThatOneHalfCanReach` in `internal/query` is the first case. It failed without the fix. `TestAPairPagesForATargetThatNeitherHalfCanReach` checks that real outages still show, and when. `TestAPairOfPrometheusServersIsDownOnlyIfBothHaveLostTheTarget` in `test/e2e` cuts off each of two real servers in turn.

## What it cost

A target that is really down pages up to one scrape later, or two if the other half dies at that moment.

While one half is late, a page for an `up` of 0 waits for it. Other pages do not.

## What failed first

A rule does not wait for a late half while the other has no gap. So with our first version, a half that was cut off still paged if the other's 1 was only late. A 0 now counts as a gap there too, and `TestAHalfThatCannotReachATargetDoesNotSpeakForOneThatIsLate` failed without that.

## How it was attacked

The random histories cut either half off from the target, and require that `up` is never 0.

A second reader ran the first case again, and it passed. So did the test with two real Prometheus servers. `count(up == 0)` of random histories was the same with two reshardings close together as with none.
