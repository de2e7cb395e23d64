# P21: a tenant's settings were shown from two versions of the catalog

Area: Old copies of the catalog, and late calls

## How it showed

`max_query_points` was listed as overridden, with the default for its value.

## The cause

The settings were read before the nodes were asked for usage, and the overrides after.

## The fix

A `tenant.Tenant`, which is immutable, now has its overrides with it.

## The tests

`TestATenantsSettingsAreShownFromOneVersion` is new, and reads while a setting is set and cleared. It failed with the binary of 18c2b0d, and passes now. We did not repeat the random run that first showed it.

## What it cost

Nothing.

## What failed first

Nothing: the first version passed.

## How it was attacked

The same gap was in `_default`, whose settings are now made from the one reading of its overrides.

A second reader ran the test, and read that the list of overrides now comes from the same immutable value as the settings. They tried no new case.
