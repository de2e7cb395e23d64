# T940: after a repeated `recover`, a restore passed over lost tenants and rule groups

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. No release had it.

A survivor had missed a new tenant and a rule group, which a backup had. `recover` was interrupted and run again. The restore then exited with 0, and said that it kept their removal.

## The cause

*A catalog's version does not say that it has seen all earlier ones.* Each recovery leaps over some. The second replaced the first one's baseline by one at the leapt version, so the backup seemed older than all that the survivor knew.

## The fix

A baseline keeps the eight before it, and a backup is judged by the first recovery that came after its version. A list of the leapt ranges alone would not say which items were edited since. Release 0.3.0 passes over the field.

## The test

`TestACatalogFollowsNoBackupThatAnyOfItsRecoveriesMissed` in `internal/backup`.
