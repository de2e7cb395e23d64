# L11: `recover` brought back deleted series, and gave a deleted tenant's data to a later one

Area: Joining, replacing and recovering

Harm: Wrong answers

Cause: Old disks and recoveries

**This bug is open.** It was taken for a limit without a fix, but [there is a way](#a-way-to-fix-it).

## Known issue

A recovery brings back deleted samples and exemplars that no survivor or bucket knew of.

## As it was closed

What is left of this bug was taken for a limit, as the sections below argue.

## How it showed

A replica was down while one tenant was deleted and its name used again, and while another deleted its series. The other two replicas were then lost. After `recover` the series were back, and the later tenant read the earlier one's points and dashboard, although the catalog had kept its majority. It was also found as P15.

## The cause

A deletion that was complete lived only in the partitions' logs, and nothing repeated it.

## The fix

The survivors' [reports](l4-recover-splits-a-partition.md) list the deletions that they know of. `recover` appends those that the kept replica lacks to its log, so they are applied before anything is read.

The catalog already knew when each name was deleted. It now also keeps each deletion, with its place in each partition's log, until every replica has it. A replica that has been rebuilt elsewhere counts too, for as long as its node is silent or still has it. So a deletion is repeated only where the log ends before it, and never hits a point that came after its 204.

## The tests

`TestRecoverGivesALaterTenantNothingOfTheDeletedOne` and `TestRecoverBringsBackNoDeletedSeries` are the case that first showed it. Each half was seen to fail before its fix, and passes. `TestOnlyTheDeletionsThatTheKeptReplicaLacksAreRepeated` and `TestADeletionIsForgottenOnceNoReplicaLacksIt` test the two decisions.
`TestRecoverFromAReplicaThatHadBeenRebuiltBringsBackNoDeletedSeries` was seen to fail on 16d2cac, and passes.

## What it cost

A deletion makes one more change of the catalog before its answer, and shares another some seconds later. That needs cluster version 3.

While any storage node is silent and has not been removed, the catalog forgets no deletion, up to 4 MiB of them.

## What failed first

By reading, repeating every tenant's deletion would be wrong: a partition that was reset since has forgotten it, and would delete the later tenant. So those that the node had seen finished are left out. The first fix also left the exemplars, which is [L21](l21-recover-brings-back-exemplars.md).

## What is left, and why

`TestRecoverFromTheOnlyNodeThatMissedADeletionBringsNothingBack` is expected to fail. One node of three is down, and the other two are then lost. In one history they had deleted some series meanwhile, and in the other they had not. The survivor's disk is the same in both, so `recover` does the same. In the second it must keep the points, which are acknowledged and have no other copy. So it keeps them in the first.
The deletion is lost just as a write of that time is, which is what `--accept-loss` accepts. Refusing every deletion while a replica is down would prevent it, but one dead node must stop nothing. A cluster's bucket now remembers deletions, by the fix of [L62](l62-the-bucket-forgets-deletions.md).

Later deletions used to push one out of the catalog after 4 MiB, which was [L61](l61-later-deletions-push-one-out.md).

## How it was attacked

The tests write to the same names afterwards, and require those points.

A second reader showed that a later tenant still read the earlier one's points if only the replica had lagged, and its node had heard of the deletion. The catalog now keeps the places of a tenant's deletion in the logs too. `TestRecoverRepeatsATenantsDeletionThatOnlyTheReplicaMissed` was seen to fail without that.

Replicas that had been rebuilt elsewhere were covered later. A second reader saw `TestADeletionIsForgottenOnceNoReplicaLacksIt` fail once a silent node no longer counted, and checked that removed members do not count. A missed deletion of one host and twenty seconds took only its own point after the recovery, and spared one that was then written into that range, also after a restart.

## Why it is settled

The survivor's disk is the same whether or not the lost nodes deleted anything, so any design does the same in both histories. To drop the points would lose acknowledged ones. To acknowledge a deletion only once every replica has it would let one dead node stop all deletions.
The same holds for what only a record in the bucket knew, once a [copy at the same addresses](l70-a-recovery-repeats-a-copys-deletions.md) has removed that.

The default is safe: nothing happens without `--accept-loss`, `recover` says to make such deletions again, and no answer is complete until the loss is accepted. `TestADeletionThatOnlyLostNodesKnewOfIsLostAndCanBeMadeAgain` asserts the last two, and that the deletion can be made again.

Second reading: agreed. The two histories leave the same disks and the same bucket, so only refusing deletions while a node is down would help. The test keeps the story, and asserts the warning, the mark and the remedy. One case was no limit: a head knew of a later tenant, but the survivor that kept the catalog did not read it. It now does.

## Two histories

1. One node of three is down, and the other two are then lost. The recovery must keep its points and tokens.
2. The same, but the two had deleted a series and revoked a token meanwhile. The recovery must drop those.

The survivor's disk is the same in both, and there is no bucket. For tokens there is a safe side, to suspend them all until an operator has looked. But senders drop what gets 401, so that would lose points in the first history. They would have to get 503 instead, and each recovery would stop all writes until a further step. That was not built.

`TestADeletionThatOnlyLostNodesKnewOfHolds` is marked as expected to fail.

## The second reader's verdict

The reader of the two histories was an outside test of the fixes to the operator's tools. Sound for deleted points and exemplars, if there is no bucket and no other surviving node (an intake has a catalog too) that heard of the deletion. It does not cover tokens: as the section admits, 503 until an operator has looked is safe in both, so that part is a cost and not an impossibility.

## Revocations that the bucket knows of

The bucket's copy of the catalog lists the revoked tokens, about ten seconds after each, but `recover` did not look. A catalog that is revived now takes them from there, unless a copy of the cluster may share the bucket. `TestARecoveryRepeatsTheRevocationsThatOnlyTheBucketKnowsOf` shows it. Suspending all tokens where there is no bucket is still not built.

## Tokens wait for the operator

From cluster version 11, a revived catalog marks every token [unconfirmed](../restored-tokens.md). It may write, so no sender loses points, and its other calls get 503 until `tidemark token confirm`. That is safe in both histories, but for the writes of a revoked sender. `TestARevocationThatOnlyLostNodesKnewOfLetsNobodyRead` shows it.

So does a cluster that finds a later catalog in its bucket, also if that differs only in a token. `TestAnOldDiskThatLacksOnlyARevocationLetsThatTokenReadNoMore` shows it.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for deletions. No disk that is left knows of them, so only their author does. The answers are marked until the operator accepts the loss, and `recover` says to repeat them.

Tokens have the fix that the earlier reader asked for. A revoked token can still write until it is revoked again, since refusing that would lose the points of every honest sender in the first history.

## A way to fix it

An outside review of f5a61808 overturned that verdict. What follows is not built.

A deletion could get 503 until every replica, or the bucket, has it. Nothing promises that deletions succeed while a node is down. Without a bucket, none would then succeed until a dead node is back or removed. We do not plan it, since the bug takes a lost majority, and answers are marked until the loss is accepted.
