# D11: a killed backup's late manifest hid the run that came after it

Area: Storage, backups and imports

## How it showed

This was left by the fix of [D4](d4-late-upload.md). The store completed the killed run's manifest after the second run had said that it held everything. The restore exited with 0, without what was written between the two.

## The cause

Both runs wrote `manifest.json`.

## The fix

A run first writes its manifest to the first free name of `manifest.1.json`, `manifest.2.json` and so on, and records that number. A restore that has read `manifest.json` looks for the next number, and takes the last. A listing would need more rights, and may lag. A conditional PUT is not offered by every store.

## The tests

`TestAKilledBackupsLateManifestDoesNotHideTheNextRun` is the first case, on real processes, and failed without the fix.

## What it cost

From cluster version 3 a backup has a second copy of its manifest, with the same secrets.

## What failed first

Nothing.

## How it was attacked

By reading, a late `manifest.1.json` does no harm, since its run never wrote `manifest.json`.

A second reader ran its test again, which passed. By reading, a restore now asks for an object that is not there. A store that answers 403 for that, as Amazon's does without the right to list, made the restore fail before it had loaded anything.

Such a refusal cannot be told from one for a later manifest that is there and may not be read. So the restore now loads the last manifest that it could read, says that it could not rule out a later run, and exits with 3. `TestARestoreWithoutTheRightToListLoadsTheBackupAndSaysWhatItCouldNotCheck` failed without that, behind a proxy that answers as Amazon's S3 is documented to. Another reader saw that test fail without the change and pass with it, and did not attack it further.
