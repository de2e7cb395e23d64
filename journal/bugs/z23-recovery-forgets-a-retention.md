# Z23: a recovery that forgot a raised retention destroyed the tenant's history

Area: Old copies of the catalog, and late calls

## How it showed

We looked for the neighbours of [Z22](z22-later-tenant-loses-its-history.md). A tenant's retention was raised to 400 days, and it got points that were 100 days old. `tidemark recover` went on from a catalog that was older than that. Its partition had lost nothing, but dropped those points seconds after the start. By reading, so it goes for a tenant that the catalog never had, once its next write has made it anew.

## The cause

Points are dropped only by a current catalog, since [S2](s2-old-retention.md). A revived catalog counts as current, although it may lack changes.

## The fix

A revived catalog says that its retentions are unconfirmed, and no point is dropped while it does. Setting `retention_days` on `_default` confirms them, also to the value that it has. `recover` and each storage node's log say what to do. Nothing shows whether a catalog has missed anything, so this follows every revival.

## The test

`TestARecoveryThatForgetsARaisedRetentionDropsNoPointUntilTheRetentionsAreConfirmed`, on real processes, is the first case. It fails without the fix. It also shows that points are dropped again afterwards.

## What it cost

After a recovery of the catalog, the disks fill until an operator has confirmed the retentions. Queries hide points by the revived retention meanwhile, as every missed change is gone. The catalog has a new field, so this needs cluster version 4.

## What failed first

Nothing.

## How it was attacked

A second reader restored a backup after the recovery, on real processes. That confirmed the retentions, and the history was dropped, which is [Z25](z25-a-restore-confirms-retentions.md). The same run showed both the words of `recover` and the warning in the log. No metric or alert says that the retentions are unconfirmed.
