# T378: a read of several tenants dropped the warning that points are late

Area: Tenants, strangers and overload

## How it showed

In an outside test, one tenant's sender got 503. A query of that tenant warned `late:`, and the same query of two tenants did not.

## The cause

The tenants' own reads never asked the nodes what held their series. And the joint answer had room for only one `rejected:` warning and one about retention rules, without saying whose.

The broken rule: a read of several tenants warns of all that a read of each would.

## The fix

Each tenant's read now works out its warnings as it would alone, and the answer has them all, each ending in `(tenant NAME)`. A token with a selector is told no metric's name, as before. The read costs the same check of its series as a single tenant's, while that is held.

## The tests

`TestAReadOfSeveralTenantsKeepsEachOnesWarnings` and `TestEachOfSeveralTenantsWarningsNamesItsTenantAndNoHiddenMetric`.
