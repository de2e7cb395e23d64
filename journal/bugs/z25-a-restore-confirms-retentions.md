# Z25: a restore after a recovery let a forgotten retention destroy history

Area: Old copies of the catalog, and late calls

## How it showed

A backup was taken, a tenant's retention was raised to 400 days, and it got points that were 100 days old. `tidemark recover` went on from an older catalog, and the backup was restored on top, as the documents advise. Seconds later all 100 points were gone.

## The cause

[Z23](z23-recovery-forgets-a-retention.md)'s fix drops nothing until `retention_days` is set on `_default`. A restore sets that if the backup has it, although nobody has checked any retention.

## The fix

A restore sends the defaults with `X-Tidemark-Verbatim`, and such a change confirms nothing.

## The test

`TestARestoreDoesNotConfirmTheRetentionsOfARevivedCatalog`, on real processes, is the first case. It fails without the fix.

## What it cost

The catalog's change has one more field, from cluster version 4. The `restore` of an older release still confirms the retentions, and so does a script that sets the default regularly.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix, and found nothing. Only one place confirms the retentions, and only an administrator may send that header. They did not run the test.
