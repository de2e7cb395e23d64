# E316: a deletion just before finalizing is undone by the restore that the changelog asks for

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (deleted samples come back)
- **Takes:** a rare combination: samples that 0.4.0 set aside, and a deletion shortly before `upgrade finalize`
- **Promise:** "After a 204, no complete answer has a sample that was acknowledged before the call, at any node, whatever fails or moves afterwards" (`docs/deleting.md`; D1).
- **Shown:** 3 of 3 runs. Control (90 s between the deletion and finalizing): 0 of 1.

Under 0.4.0 a recovery sets blocks aside. They are restored and the loss is accepted, as that release's manual says. The node is upgraded, a series is deleted, and the upgrade is finalized.

Deletions now get 409, and both the message and the changelog ("Earlier recoveries") say to run `restore --from-bucket` and accept the loss again. That restore exits with 0, and all 50 deleted samples are back in complete answers.

## The cause

Fairly sure, from the code. `mirror` in `internal/maintenance/deletion/bucket.go` copies a deletion to `kept-deletions` only as it removes it from `deletions`, and only if the cluster is at version 10 at that moment. That comes five to ten seconds after the deletion, or later if `MayDelete` is still false after a start. If finalizing comes first, the object is removed and not kept. `Former` in `former.go` also passes over `deletions` from version 11 on.

## The same mistake elsewhere

By reading, a full stop finalizes by itself, so it takes any deletion that was still in that folder.

Fix: decide by the version at which the deletion was made, and not by the present one. Or call `keepIfOwed` at every version.

## The fix

The bucket keeps a deletion that a list may lack at every cluster version, and a restore reads the recent ones at every version too. It applies them only to lists from before version 11, and reads them only if it meets such a list.

## The test

`TestADeletionJustBeforeAFullStopHoldsForWhatWasSetAside`. The first script finalized an upgrade from version 10 by hand, which a full stop now does by itself.
