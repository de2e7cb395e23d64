# E437: a restore turns the marked answers over a lost block into short ones that are complete

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (silently short)
- **Takes:** a rare combination: a lost block that nobody has given up yet, and a restore into a new cluster
- **Promise:** "Otherwise the result is explicitly marked incomplete, never silently short" (B10). "A restore into another cluster carries over the marks that had not been accepted" (docs/backup.md).
- **Shown:** 3 of 3 runs, and once with `--tenant`. The control, which gives the block up first: 0 of 1.

The bucket loses a block with 290 of 870 samples, and the cluster marks each answer that needs it. `backup` and `restore` both name the block, and exit with 3. The new cluster then answers 580, with `"complete": true` and no warning, for good. Nobody has accepted the loss, and the tenant's users never see the command's output.

If the block is given up before the backup, the same 580 samples are restored, and the answer is marked.

## The cause

`replayFile` and `replayReplica` in internal/backup/restore.go only call `leaveOut` for a lost block, though the second knows its tenants and span. `restoreMark` in internal/backup/recovery.go is to mark answers "if the source's were, or would have been", but looks only at recoveries. Sure.

## The same mistake elsewhere

By reading, the same goes for a file of the backup that is damaged or missing, and for samples that the cluster refuses. E503 is the gap after the backup. Have every `leaveOut` of samples open a recovery for that tenant and span.

## The fix

Whatever leaves out a tenant's samples notes that, and the restore then sets its `restored_loss_at`: a lost block, a damaged or missing file, and samples that the cluster refuses.

## The test

`TestARestoreThatLacksALostBlockMarksItsTime`.
