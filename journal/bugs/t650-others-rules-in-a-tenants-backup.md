# T650: a backup of one tenant had other tenants' rule groups

Area: Storage, backups and imports

## How it showed

A test of the operator's steps backed one tenant up five seconds after another had edited a group. The manifest had that group's earlier YAML.

## The cause

*A tenant's backup has nothing of others.* The manifest was the whole catalog with some fields narrowed, and `superseded` was added to the catalog later. So were the IDs of revoked tokens.

## The fix

`keepOnlyTenant` builds the catalog from the fields that a restore needs, so a new field stays out.

## What it cost

Nothing. Backups that were taken before may still hold such groups.

## The tests

`TestATenantsManifestHasNothingOfAnotherTenant`. It fails with the program of 1a1dfa2e.
