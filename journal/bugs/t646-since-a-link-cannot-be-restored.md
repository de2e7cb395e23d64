# T646: backups that are taken `--since` a link cannot be restored once the link has moved

Area: Storage, backups and imports

Harm: Lost data

**This bug is open.**

## Known issue

Backups that are taken `--since` a link cannot be restored once the link has moved. It takes plain use.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, which names the folder, passed 1 of 1.

A nightly job runs `tidemark backup bk/DATE --since latest`, and then `ln -sfn DATE bk/latest`. Each run exits 0, and says that it needs "latest" beside it, which is there. Nothing is ever removed.

The restore of the third night gives 0 of 120,000 points, and exits 3 with "it needs the backup latest beside it". The bytes are still in the earlier folders, but neither the message nor the manifest names the right one.

## The cause, as the tester gave it

I am sure. `loadEarlier` in internal/backup/incremental.go records the name as given.

## The same mistake elsewhere, and a fix that would end its whole kind

Resolve the link, or refuse one. A restore could also look for an archive's tag in all the siblings, which would mend renamed folders too.

## What has been tried

No fix has been tried yet.

## The test

`TestABackupSinceALinkIsRestoredAfterTheLinkHasMoved` in `test/cluster` shows it.
