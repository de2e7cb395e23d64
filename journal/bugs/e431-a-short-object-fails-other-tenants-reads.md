# E431: one block that is cut short fails other tenants' reads and late writes

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (incomplete answers and refused writes, in a tenant that has lost nothing)
- **Takes:** an ordinary fault: one object in the bucket lacks its end
- **Promise:** "If there is no other copy, only the reads that need the damaged page fail" (docs/storage.md, "Damage"). Answers are marked only for a partition without a majority or a bucket that is down (B9, X23).
- **Shown:** 3 of 3 runs. The control, with the object removed: 0 of 1.

Three nodes use a healthy S3 bucket. One block of the tenant `shop` loses its last 100 bytes. After each query of `shop` for that block, the next read of an uncached block of `bank` is marked incomplete: "has no replica that can be read". A late sample of `bank` gets 503: "the bucket has just failed another read".

All five reads and all five writes failed. A panel or a rule that keeps asking for the damaged block keeps that up. If the object is missing altogether, `bank` notices nothing.

## The cause

`fetchPiece` spared only a missing object. Any other error made all the node's readers fail at once, and did not count as a loss.

## The fix

An object that is cut short counts as lost, as a missing one does, also when a replica looks for a new block. Neither that nor a refusal, as of an archived object, makes other readers fail.

## The test

`TestAnObjectThatIsCutShortCostsOtherReadsNothing` in `internal/blockstore`.
