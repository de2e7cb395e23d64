# W15: a new rule group never started if another tenant's deletion overtook it

Area: Old copies of the catalog, and late calls

## How it showed

A group was made, and a tenant without rules was deleted, while their partition had no leader. The group then waited for ever with "this node's copy of the catalog is behind".

## The cause

A partition that has applied a deletion takes new groups only from a catalog that is as new. The scheduler gave the version of the last change of rules, which that deletion had not raised.

## The fix

`RulesVersion` now counts the last deletion of any tenant. The catalog already keeps that in its deleted names and its generations, so no format changes.

## The tests

`TestAGroupStartsThoughAnotherTenantsDeletionOvertakesIt` in `catalog` fails without the fix, and passes with it, also after a restart. The first case has a stand-in for the catalog, so it can show nothing about this fix. It is `TestAGroupStartsOnceTheCatalogCountsADeletionThatOvertookIt` in `ruler`, and shows that the scheduler does its part.

## What it cost

Each node lists its rule groups again after a tenant's deletion.

## What failed first

Nothing: the first version passed.

## How it was attacked

We checked that the version is the same after a restart, and after the name is used again.

A second reader saw the catalog's test fail without the fix. They read how the last deletion is worked out from a snapshot and after a name is used again, and found nothing. They ran no new case.
