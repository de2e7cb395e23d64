# D7: sealing stopped for good after a leader had gone back to an older list

Area: Storage, backups and imports

## How it showed

A second reader found it in the fix of [S10](s10-dropped-on-the-leaders-word.md). The bucket lost a block that one follower had yet to see. That follower came to lead, went back to its own list, and died before it had sealed again. The next leader never sealed, purged or expired anything, and reported no error.

## The cause

Its own list was ahead of the logged one, so it could not adopt that. Before S10 no list in the bucket went back, and the leader took this state for one that would pass.

## The fix

Such a leader proposes its own list under a new ID, as it does when it finds that the bucket is ahead of the log.

## The tests

`TestSealingGoesOnAfterALeaderWentBackToAnOlderList` in `shard` is the first case. Without the fix it stays at two periods of three.

## What it cost

As after any new ID, the earlier blocks were never deleted from the bucket, until the fix of [D18](d18-blocks-from-before-going-back.md).

## What failed first

The first fix went through `sealAgain`, which refuses a list with a block that the bucket lacks. That is the very list that this leader has.

## How it was attacked

Only by that test, and the simulation of three replicas.

A second reader ran its test again, and read the new case beside the others in which a leader is behind. In a trial with a follower that never saw a block which the bucket lost, that follower stayed at its old list until the block was replaced, and answered with every point throughout.
