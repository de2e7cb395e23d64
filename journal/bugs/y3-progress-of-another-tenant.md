# Y3: an import passed over what it had copied into a tenant that was gone

Area: Storage, backups and imports

## How it showed

An import broke off, the operator deleted the tenant, and ran the same command. It exited with 0, and the tenant had 63 of 300 points.

## The cause

The file of progress knew the cluster by its URL and the tenant by its name.

## The fix

A tenant's status has a `uid`, made of the cluster's ID and the tenant's generation, and that is part of what a file of progress belongs to. A token that may not read the status belongs to one tenant and ends with it, and is a part too.

Remote read has no way to ask a source who it is, so another source at the same address is not noticed. The command names the file whenever it passes over anything.

## The tests

`TestAnImportIntoALaterTenantOfTheNameCopiesEverything` is the first case, and failed without the fix. `TestAnImportCarriesOn` checks that an import still resumes.

## What it cost

Files of progress from earlier builds are void, so such a copy begins again. Nodes of earlier releases serve no `uid`.

## What failed first

Nothing.

## How it was attacked

Only by the two tests. A tenant that is deleted while an import runs was not tried.

A second reader ran the first case again as it was written, and it passed. Nothing else was tried.
