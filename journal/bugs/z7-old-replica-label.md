# Z7: a pair counted three times after its label was set

Area: Old copies of the catalog, and late calls

## How it showed

`ha_replica_label` was set. A write then reached a cut-off node, was acknowledged once its link was back, and was stored as two ordinary series. `sum(up)` gave 3.

## The cause

The intake read the labels by its own copy of the settings.

## The fix

A batch's stamp says by which label it was read, and at which version of the catalog. A leader that has a later version and another label turns it back, and the sender gets 503. A leader that is the one behind refuses nothing. And as in [Z6](z6-old-lateness.md), the change is not reported as done until the leaders have it.

## The tests

`TestAPairCountsOnceFromWhenItsLabelIsSet`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

A few bytes in each forwarded batch, and one lookup at the leader. It needs cluster version 3. A node that is cut off from the catalog takes no writes for a tenant whose label has changed.

## What failed first

Nothing: the first version passed.

## How it was attacked

Only by reading. A replica that missed the change, and is elected while it still cannot reach the catalog, would let an equally old intake's batch through. See [Z14](z14-elected-with-old-settings.md).

A second reader ran the original case against the fixed program, and it passed. The elected replica did store a pair as two series in a test, and no longer does since Z14 was fixed.
