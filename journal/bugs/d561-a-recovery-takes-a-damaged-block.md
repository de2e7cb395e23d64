# D561: a recovery replaced the last good copy of some points by a damaged block

Area: Storage, backups and imports

## How it showed

The lost nodes had sealed points that the survivor still had in its own files, and the bucket had damaged that block. `recover` opened the shard from the head, and the files went. Reads then failed until the block was given up.

## The cause

`recover` read only each block's last byte.

## The fix

It checks the hash of each block that the survivor's last snapshot does not name, and declines the head if one is wrong twice. The leader then sets the head aside. The other blocks replace nothing, so their last byte still does.
The ten minutes for all heads are gone, since a survivor that was long down has much to read. Each request has 20 s.

## The tests

`TestARecoveryKeepsThePointsOfABlockThatIsDamagedInTheBucket`, on real processes. Without the fix its read never gets a complete answer.
