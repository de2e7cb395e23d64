# E384: a later tenant of a name is paged with the deleted tenant's alert, and sees its labels

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** false page, access
- **Takes** plain use: a tenant is deleted, and a script makes it again within seconds.
- **Promise** "This deletes its samples, metadata, rules, alerts, pager, tokens and settings." "A later tenant of the name starts empty" (docs/deleting.md). "No tenant sees ... another's series" (A1).
- **Shown** 3 of 3 runs on one node, and once on three. Control, with other names: 0 of 2.

A tenant has a full series budget. It is deleted, and made again with no budget and other receivers.

- Its new pager sends `TidemarkSeriesBudget{value="former-team"}` as firing, with the old count of series. It resolves 5 s later, and stays in the new tenant's history. That hit 6 to 8 of 30 tenants: those whose budget had filled just before the deletion.
- Its `alertmanager_urls` get that alert, firing or resolved, in 21 to 24 of 30. They also get the resolution of the old `TidemarkSeriesRejected`.

If the name is not used again, they go to the cluster's Alertmanager, even if the tenant had a pager.

## The cause

Fairly sure. `announce.Notice` and the announcer's `key` (ruler/announce) have the tenant's name and no generation. `Budgets.Run` (ruler/serieslimit/budgets.go) announces the findings of its last survey, which can be up to a minute old. The notifier then looks the name up, and finds the later tenant.

## The fix

A notice names the tenant for which it was found, and the announcer drops one whose tenant has gone. Each alert remembers its tenant's destinations, and a deleted tenant's is resolved only at those.

From cluster version 12 a tenant's deletion also drops its troubles from the watermark. `TidemarkSeriesLimit` was made from those, and they held the later tenant's alerts.

## The test

`TestALaterTenantOfANameHearsNothingOfTheEarlierOnesAlerts` and `TestALaterTenantOfANameHasNoneOfTheEarlierOnesTroubles`. The run above now passes.
