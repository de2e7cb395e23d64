# L80: a recovery still repeated the deletions of a copy that had the original's addresses

Area: Joining, replacing and recovering

## How it showed

The page of [L70](l70-a-recovery-repeats-a-copys-deletions.md) admitted this, and we tried it. A copy with the same addresses and paths, which runs while the original is stopped, is to the bucket what a restart is. So two of three nodes stood in for one, and deleted a tenant's series and another whole tenant. After `recover` on the third, both had 0 of their 100 acknowledged points, and it had not mentioned those deletions.

## The cause

`recover` guessed from addresses and a marker whose deletion it was. No rule can be right: the survivor's disk and the bucket are the same whether the lost nodes made it or such a copy did.

## The fix

`recover` no longer repeats by itself a deletion that only the bucket knows of. It lists each, with its id, tenant, selectors, span and writer, and notes the signs of a copy that L70 went by. `--accept-loss` changes nothing until `--repeat-deletions` says `all`, `none`, or which. An id that is not on the list is refused.

To undo [L62](l62-the-bucket-forgets-deletions.md) would have ended the loss too, but deleted data would then return without a word. To default to `none` would have let a script do the same.

## The tests

`TestRecoverLetsTheOperatorTellItsDeletionsFromThoseOfACopyAtTheSameAddresses` in `test/cluster` requires the refusal and the list, and that of three deletions only the chosen one is repeated. With the earlier program and no flag, its story lost the points as above. The tests of L62 and L70 now [give the flag](../changed-fault-tests.md#the-operator-chooses-the-buckets-deletions).

## What it cost

Such a recovery needs one more decision, and a script that runs it stops there. No format changed. The output of `--json` has `bucket_deletions` in place of `doubted_deletions`.

An operator who chooses a copy's deletion loses those points. Nothing checks that each survivor is given the same choice, as nothing does for `--lost`.

## How it was attacked

A second reader put back L70's rule for which deletions to repeat. The test failed, with 0 of 100 points for both tenants.

That reader then followed the steps of a recovery by hand, on three processes with a bucket in a folder. The survivor had missed a deletion of series and one of a tenant. `recover` listed both, and refused to go on with no choice, an empty one, or `all,none`. Given one id, it repeated that deletion and not the other. Answers were marked until `loss_accepted_until` was set. Several survivors and an interrupted run were not tried.

The fix held, but the documents lacked two things that they now say. A second run no longer lists the deletions, so the choice is final. And a restore brings back what the repeated deletion took. The command also still printed that a tenant's deletion which the catalog missed "is made again", though that is not so for one that was left unchosen. It now says when that is so, and that the tenant is back otherwise. The test requires those words.
Step 6 got 503, which is [L81](l81-a-sole-survivor-confirms-no-retention.md) and is not this fix's doing.
