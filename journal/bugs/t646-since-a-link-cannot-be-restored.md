# T646: backups that were taken `--since` a link could not be restored once the link had moved

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, which names the folder, passed 1 of 1.

A nightly job runs `tidemark backup bk/DATE --since latest`, and then `ln -sfn DATE bk/latest`. Each run exits 0, and says that it needs "latest" beside it, which is there. Nothing is ever removed.

The restore of the third night gives 0 of 120,000 points, and exits 3 with "it needs the backup latest beside it". The bytes are still in the earlier folders, but neither the message nor the manifest names the right one.

## The cause

`loadEarlier` in internal/backup/incremental.go records the name as given.

## The fix

*A backup names what it needs by a name that lasts.* `backup.SiblingName` follows the link, and the manifest gets the folder's own name. If nothing of that name is beside the new backup, the command refuses.

A search of all siblings for an archive's tag would also mend renamed folders. It was not built, since it lists a whole store. A chain that 1a1dfa2e took in this way is restored by pointing the link at the folder that it led to.

## The test

`TestABackupSinceALinkIsRestoredAfterTheLinkHasMoved` in `test/cluster`.
