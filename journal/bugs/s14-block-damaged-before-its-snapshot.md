# S14: a block that was damaged before its first snapshot went into a backup that said success

Area: Storage, backups and imports

## How it showed

A bit flipped in one replica's new block. The backup succeeded, and its restore stopped with "wrong checksum".

## The cause

A snapshot took each new file's checksum from the file as it was by then.

## The fix

The partition hands the snapshot each block's own hash, which the list has from when the block was built. Backups and transfers to new replicas then find the damage like any other. Checking only in the backup would have left the transfers.

## The tests

`TestABackupTakesNothingFromABlockThatWasDamagedEarly` is the first case, on real processes. It fails with the program from before the fix.

## What it cost

Each snapshot decodes its shard's header once more, and no longer reads new blocks.

## What failed first

Nothing.

## How it was attacked

By reading, a wrong checksum that an earlier build recorded is replaced at the next snapshot.

A second reader ran the first case again as it was written, and it passed. The code was read, and nothing else was tried.
