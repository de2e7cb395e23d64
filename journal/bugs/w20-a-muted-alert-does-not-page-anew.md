# W20: without `send_resolved`, a muted alert did not page anew after the rest of its group had ended

Area: Rules and the pager

## How it showed

The [comparison with Alertmanager](../edits-and-holds.md#against-alertmanager) differed in 7 of 600 histories. A receiver was told of two alerts. One was silenced, and the other ended. When the silence ended, Alertmanager paged for the first again, and the pager waited for `repeat_interval`.

## The cause

Alertmanager takes the incident for over when all that is not muted has ended, whether or not it tells the receiver. The pager did so only if it sent the resolution.

## The fix

A flush that finds that forgets what the receiver had been told, in both cases.

## The tests

`TestAMutedAlertPagesAnewOnceTheRestOfItsGroupHasEnded`, in `internal/pager/plan`, failed on the code from before the fix. The comparison then agreed on 2,000 histories.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and ran the comparison with Alertmanager on 4,000 histories. All agreed.
