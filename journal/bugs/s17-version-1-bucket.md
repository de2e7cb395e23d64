# S17: a version 1 bucket could give a later tenant a deleted one's points

Area: Storage, backups and imports

## How it showed

By reading. It needs cluster version 1, a reset partition that has sealed nothing since, a reused name and a restore from the bucket.

## The cause

Lists of version 1 do not say which tenant of a name they belong to, and the restore believed the newest.

## The fix

A tenant with a reused name gets nothing of a list, or of documents, that does not say whose it is. The restore names that and exits with 3. With `--trust-reused-names` it does as before, since the points are most often the tenant's own.

## The tests

`TestALaterTenantGetsNothingOfAListThatDoesNotSayWhoseItIs` takes the place of a test that demanded the old behaviour, and demands the opposite for the same input. There was no first case to run again.

## What it cost

A new flag, which such tenants need until the cluster has saved its lists at version 2.

## What failed first

Nothing.

## How it was attacked

A list that has no points under the name is not reported.

A second reader put the old rule back, and saw the test fail. Nothing was tried on real processes.
