# E432: a block whose object in S3 is empty can never be given up

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (the manual's way out of a fault fails, so rules and purges wait until the block expires)
- **Takes:** an ordinary fault: an object has lost all its bytes, as a file does in a power cut of a store
- **Promise:** "This lasts until the block expires, or you give it up", and "The leader refuses while there may be a good copy" (docs/storage.md, "Giving up a lost block").
- **Shown:** 3 of 3 runs. The control, with one byte left: 0 of 1.

The object has no bytes, and no replica has a copy. Answers are marked, rightly. Each `DELETE /admin/partitions/N/blocks/NAME` gets 503:

    looking for a good copy: bucket data ... refused; check its name, AWS_ACCESS_KEY_ID,
    AWS_SECRET_ACCESS_KEY and AWS_REGION: The requested range is not satisfiable; try again

The credentials are right. `tidemark backup` was still failing after 20 s, with "the archive breaks off", where a missing object makes it exit with 3 at once. Deleting the object by hand is a way out that nothing names.

## The cause

S3 answers 416 to a range that begins beyond an object's end. That became `ErrRefused`, which says nothing of the object. The checks that read only a block's last byte got it for every short object.

## The fix

S3's `InvalidRange` gives an empty body, as a folder does. So giving up, backups and the scrub all see a short object.

## The test

The case "an empty object" of `TestOnlyS3sOwnWordSaysThatAnObjectIsMissingOrShort` in `internal/bucket`.
