# D22: a replica that never saw a lost block could not save its points

Area: Storage, backups and imports

This was left by the fix of [S10](s10-dropped-on-the-leaders-word.md).

## How it showed

The bucket lost a block before one replica had seen it, and nobody had a copy of the block. That replica stayed at its old list and kept its own files, which now had the only copy of those points.

- If it came to lead, and a block of its old list had been merged and deleted meanwhile, it sealed nothing, and could not give the block up either.
- If it followed, and the operator gave the block up, it adopted the next list and dropped its files. Points were gone that could have been saved.

## The cause

A replica drops nothing until it has seen every new block. Its only way on was to go back to its own list, which takes a leader whose list is still whole. Giving up asked the others for a copy of the block, but not for what it was made of.

## The fix

Such a replica builds what it has of the lost block's tenants and times into new blocks, which take that one's place in the order of the list. The code is `internal/shard/rescue.go`.

- **A leader** that can neither adopt nor go back adds them to the logged list. It then adopts that list, and no other, without having seen the lost block. The block stays listed, since nothing shows that it had no other points, so reads of it are marked until it is given up.
- **Giving up** first asks every other replica. One that reads from a list with that block has nothing more. Any other builds and uploads its blocks, and answers with their descriptions. The leader looks for them in its own bucket, and one entry then puts them in the lost block's place. If a replica does not answer, or has another bucket, nothing is given up.

A follower changes nothing of its own by answering, so a crash at any step costs only another attempt.

## The tests

`TestGivingUpABlockLosesNoPointThatAFollowerStillHas` in `shard` was the marked test, and passes unchanged. `TestALeaderThatNeverSawALostBlockSealsAndSavesItsPoints` failed without the leader's part. Their neighbours check that a failed attempt drops nothing. `TestGivingUpABlockWaitsForAFollowerThatNeverSawItAndKeepsItsPoints`, a slow test in `test/cluster`, has three real processes, and fails with the program from before the fix.

`TestPointsThatAReplicaStillHasOutlastTheLossOfTheirBlock` has the simulation of three replicas lose its newest blocks 30 times in each seed, between restarts, deletions and changes of leader. It demands every point afterwards, and passed 500 seeds.

## What it cost

A new call, `blocks.rescue`, from cluster version 4. Giving a block up now gets 503 while one of the partition's replicas is down, until it is back or has been removed. With more than one replica it also needs cluster version 4. The request lasts as long as the followers build, and the partition seals nothing meanwhile. A follower's files still grow until the block is given up. Points that two followers have are stored twice until the next merge.

Without a bucket a follower builds nothing. It refuses, and says that it seals those points again when it leads.

## What failed first

The leader's part at first copied all of its files, and put the copies at the end of the list. In a trial that forced this way about 800 times, one seed of 90 did not finish compacting within 1,000 steps. That run was not traced. Only the lost block's times are copied now, and none of the 500 seeds reached that limit.

The next version made a copy for each lost block. When leaders with different buckets took turns, each took the other's copies for lost blocks, and a trial of that had not ended after ten minutes. One pass now serves all. `TestALeaderCopiesAPointOnceHoweverManyLostBlocksHadIt` fails without that.

That trial then passed 120 seeds, in which one replica had an empty bucket or a copy for 1,000 steps. No point was lost. In two seeds the list still named blocks that the right bucket lacked once that replica had been corrected. Reads of such blocks are marked until they are given up, which lost nothing.

## How it was attacked

A second reader attacked the leader's part with that simulation and with cases of their own, and found [D23](d23-leader-stuck-behind-a-lost-block.md) and [D26](d26-rescued-points-come-last.md). They then wrote the part about giving up.

A third reader saw the marked test fail without the followers' blocks. They attacked that part with a second fault, and found [D30](d30-damaged-block-stops-a-rescue.md). They read it for deletions, retention and changes of leader during a rescue, and found nothing more.

They also played the blocks that stay listed, in `TestABlockThatWasSealedIntoACopyIsMarkedUntilItIsGivenUpAndLosesNoPoint`, and take it for no bug. To the next leader such a block is a lost one. No answer is short, and giving it up loses no point. A leader that dropped it unasked might be the one with the wrong bucket.

Last, they forced every leader that cannot adopt to rescue rather than go back. No seed reached the limit on compaction. Before D29 and D30 were fixed, one seed of 300 could not give its blocks up in 1,000 attempts. That seed then passed 60 times, so the run could not be traced. Afterwards 800 seeds passed. The cause is not known, and it has not been seen without the forcing.
