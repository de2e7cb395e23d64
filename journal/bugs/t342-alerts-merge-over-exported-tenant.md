# T342: alerts that differ only in `exported_tenant` become one at an outside Alertmanager

Area: Rules and the pager

An outside test with a real Alertmanager found it. It broke R9.

## How it showed

Two alerts had the same `tenant` and different `exported_tenant`. Alertmanager had one, and only the first paged.

## The cause

The alert's own `tenant` made way for the tenant's name by moving to `exported_tenant`, over whatever was there. It was dropped if it was the tenant's name already.

The rule that was broken: **no label that we rename merges two alerts.**

## The fix

The label gets `exported_` until its name is free, as in Prometheus, and whatever its value. That alone still merges `{tenant="a"}` with `{exported_tenant="a"}`, so the second gets `tidemark_tenant_label="none"`. Shifting its label along would also keep them apart, but would break the routes that match it.

## The cost

The labels of such alerts change. So the new naming begins at cluster version 10, and a page's stamp says which it was first sent with.

## The tests

`TestAlertsWithDifferentLabelsAreNeverSentToAnAlertmanagerWithTheSame` tries all 27 sets of three such labels. `TestAPageFromBeforeAnUpgradeIsFinalizedKeepsItsLabels` is beside it, in `internal/ruler/notify`.
