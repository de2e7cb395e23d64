# T1390: a second `token import` brought back revoked tokens

Area: Tenants, strangers and overload

## How it showed

A reading of the migration's steps found it. The manual said so, as a caveat of running the step again.

## The cause

*A right that was taken away is gone.* The endpoint did not look at the catalog's list of revoked IDs.

## The fix

It answers 410 for such an ID. The command imports the other tokens, names those, and exits with 3. The cost is that a tenant which is deleted and migrated again needs new tokens.

## The tests

The last steps of `TestTheDataOfB60e70bIsMigrated`.
