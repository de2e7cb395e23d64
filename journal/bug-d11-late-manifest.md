# D11: a killed backup's late manifest hid the run that came after it

## How it showed

This was left by the fix of [D4](bug-d4-late-upload.md). The store completed the killed run's manifest after the second run had said that it held everything. The restore exited with 0, without what was written between the two.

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

A second reader ran its test again, which passed. By reading, a restore now asks for an object that is not there. A store that answers 403 for that, as Amazon's does without the right to list, makes the restore fail with an error until that right is given.
