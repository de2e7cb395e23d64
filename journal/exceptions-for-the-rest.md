# The other exceptions

Date: 2027-01-02. Kind: record. Status: current.

[The list of promises](../test/promises/PROMISES.md#where-the-documents-promise-less-than-the-brief) ends with the places where the documents promised less than the brief. This page accounts for those that the pages on [failed nodes](exceptions-for-failed-nodes.md), [senders](exceptions-for-senders.md) and [answers](exceptions-for-answers.md) leave.
The ids are those of that list, and not of the bugs that share them. X30 is about speed, and stays as it is.

| Exception | Gone | No fix is possible | A fix is left to try |
|---|---|---|---|
| X14 | The early resolution | | Nothing that is wrong. Early evaluation stays by choice |
| X18 | Data that reaches a later tenant | A revoked token at a node that has not heard | |
| X19 | With a `--join`, a bucket or a peers file. Writes that were discarded by a wrong clock, or after a machine was restored with its memory | With none of the three | The writes of a restored process that is killed at once |
| X20 | A copied folder, a volume that is rolled back, and any disk while the catalog's nodes run | A machine that is rolled back whole while they are down | |
| X21 | All but L19 | L19 | |
| X22 | Deletions that a survivor knows of. Short answers without a mark | Those that none knows of. Pages for lost points | |
| X23 | | All of it | |
| X24, X28 | | With too few cores for the ordinary load | Deletions, bursts and starts |
| X26 | | | 413 from a small node, and 401 for an expired token |
| X27 | Valid exemplars | | Invalid exemplars, descriptions and rules' series |
| X29 | | The wait itself | Its length |

## X14: rules are evaluated early while a tenant is held

An edit of a recording rule's labels no longer resolves an alert early, since the fix of [W11](bugs/w11-an-edit-in-a-hold-resolves-an-alert.md). `TestEditingARecordingRulesLabelsDuringAHoldResolvesNoAlert` shows it.

Early evaluation itself stays, by choice. It goes by the watermark of each series, where the brief speaks of partitions. Without it one stuck sender would keep all its tenant's pages back for as long as it is stuck.
Its price is [F15](bugs/f15-series-not-tied-to-their-sender.md): a series that looks whole can lack a point. Turning it off would end that, and break the promise that a real page comes.

## X18: a write that overlaps a deletion, or comes with a revoked token

Nothing is left for a later tenant of the name, once the upgrade is finalized. That is the fix of [L6](bugs/l6-later-tenant.md) and [P11](bugs/p11-request-outlives-tenant.md), shown by `TestAWriteThatOverlapsADeletionDoesNotReachALaterTenant`, `TestARevokedTokenReachesNoLaterTenant` and `TestARequestDoesNotOutliveItsTenant`.

A node that is cut off from the catalog still takes a revoked token for its own tenant's writes. It sees the same whether or not the token was revoked. So it could refuse that one only by refusing all, and no tenant could write while the catalog is away, though its partitions have a majority.

## X19: a node that began alone

The fix of [L12](bugs/l12-a-node-that-began-alone.md) makes it wait if its flags, its bucket or its peers file tell of others. `TestAFirstNodeThatHasForgottenGivesNoShortAnswer` shows it.
With none of the three, it has just what a first `tidemark serve` has, and that must work at once. `TestAFirstNodeOnANewMachineGivesNoShortAnswer` is marked for that.

In that remaining case the node keeps its disk if it has taken a write that its cluster has no note of, whatever the date. That is the fix of [L59](bugs/l59-a-clock-set-back-discards-writes.md), shown by `TestAFirstNodeWhoseClockWasSetBackKeepsItsWrites`.
From cluster version 6 it also keeps [the writes that it took after it was restored with its memory](bugs/l12-a-node-that-began-alone.md#the-writes-of-a-machine-that-was-restored-with-its-memory), unless it was restored without its folder for state and is killed at once.

## X20: an old disk with `--replicas 1`

This page used to say that a copied folder and a volume that was rolled back would wait. The first tests with one replica, in `test/cluster/one_replica_test.go`, showed that both were served. That was [L63](bugs/l63-an-only-replica-ignores-the-signs.md).
A node that did not hold the catalog served any old disk even while all the others ran, which was [L64](bugs/l64-nobody-knows-an-only-replica.md). Both are fixed.

A machine that is rolled back whole still serves while the catalog's nodes are down, which is the open bug [L60](bugs/l60-an-only-replica-on-a-machine-rolled-back.md). Waiting for one member was tried. It kept a node that had only restarted from serving its own partitions, and the two cases have the same bytes.

## X21: an old disk, while the only replica that knew better is down

The node now waits for that replica, by the fixes of P3 and L19. `TestACopiedFolderLosesNothing` and `TestAVolumeSavedAsANodeLeftLosesNothingOnTheSameMachine` show it.
What is left is a whole machine that is rolled back. [L19's page](bugs/l19-volume-saved-as-a-node-left.md#what-is-left-and-why) shows that a power cut leaves the same bytes, after which a live majority must answer.

## X22: after `recover`

Deleted points stay deleted if any survivor knows of the deletion, by the fix of [L11](bugs/l11-recover-brings-back-deletions.md). `TestRecoverBringsBackNoDeletedSeries` shows it. If none does, [no fix is possible](bugs/l11-recover-brings-back-deletions.md#what-is-left-and-why). The bucket counts as a survivor since [L62](bugs/l62-the-bucket-forgets-deletions.md), and later deletions push none out of the catalog since [L61](bugs/l61-later-deletions-push-one-out.md).

Answers that may lack lost points are marked, since the fix of [L55](bugs/l55-a-recovery-leaves-short-answers.md). `TestAnAnswerThatARecoveryLeftShortSaysSo` shows it. That needs cluster version 5. From version 6 a restore [brings the mark along](bugs/l75-a-backup-drops-the-mark.md).
"No data" rules still fire for them, which is [L56](bugs/l56-rules-page-for-lost-points.md). Two fixes were built and undone, since they lost real pages. Its page shows why any fix would.

## X23: marked answers at a node that is cut off, or without the bucket

No fix is possible. A node that reaches no majority sees the same whether or not that majority has just acknowledged a point, so it cannot call its answer complete. `TestWithoutAMajorityTheAnswerIsMarkedWithinASecond` shows the mark, and `TestAQueryNodeThatReachesNoMajorityIsNotReady` that a load balancer is told to ask elsewhere.

Points that are only in a bucket cannot be read while it is down. A cluster without a bucket keeps them on its replicas, and has no such case.

## X24 and X28: too few cores

Both stay. [The check at version 4](promise-check-at-version-4.md#the-starved-minutes) met them while its machine was starved: answers were late, and none was wrong. No limit on time can hold on a node that lacks the cores for its ordinary load.

Short of that, we have no proof, and **fixes are left to try.** For X24, deletions could be gathered for longer before a day's blocks are rewritten. For X28, two ways to keep a rush from the logs [were built and failed](bugs/c6-starved-start.md#what-failed), and C6 is open. Elections and replays could still be given processors of their own. We measured neither exception again.

## X26: refusals that are not retried

All three stay, and none acknowledges a point that it drops.

- **400 for rejected series** is what the tenant asked for, in place of the default 503, which keeps a sender stuck behind those series. Two bugs that refused series wrongly, [P4](bugs/p4-resharding-locks-series-out.md) and [P17](bugs/p17-account-of-deleted-tenant.md), are fixed.
- **413 for a request over an eighth of `--memory`** is shown by `TestARequestThatWouldFillASmallNodeIsRefused`. A 503 would keep its sender stuck for as long as the node is that small. Such a request has since been [stored in parts](bugs/a74-an-expired-token-or-a-small-nodes.md) where that helps.
- **401 for an expired token** makes senders drop their data. It is neither overload nor a limit, and a wrong clock [no longer causes it](bugs/k5-step-expires-tokens.md). **A fix is left to try:** answer 503 for some hours after the expiry, so that senders keep their points until the token is replaced.

## X27: what an acknowledged request can lose

None of these is a point that a sender wrote.

- **An exemplar** that was not stored within a second, or had over 1 MiB of others after it, used to be left out. That was a loss of acknowledged data, and is fixed as [D34](bugs/d34-acknowledged-exemplars-were-dropped.md). One that is invalid or over 1 KiB is still left out, as is a 257th of one point in OTLP. That is neither overload nor a tenant's limit, and no retry would store it.
- **A description** is not waited for, and comes again with its sender's next repeat, as `TestOnlyNewDescriptionsAreSentAndLostOnesAreSentAgain` shows. The brief says to carry on without what can be had again. Waiting for it is possible, at the price that D34 has paid.
- **A rule's new series** beyond `max_series` are left out, as `TestDerivedSeriesBeyondMaxSeriesAreLeftOutAndNamed` shows, and the rules that read them fire no false alert, from cluster version 7 even if the recording rule then fails ([W61](bugs/w61-a-failing-recorder-ends-its-gap.md)). A total in the same group mostly goes on with the values that were left out. Others can miss a true alert, which is [W22](bugs/w22-a-total-with-left-out-series-misses-a-breach.md). **A fix is left to try:** evaluate those windows again once there is room.

## X29: queries wait for a second replica that stalls

With one replica dead and a second silent, the third cannot know that it has every acknowledged point. A replica that has stalled for a moment looks like one that has died. To mark at once would break the promise of a whole answer while a majority lives, so some wait is needed.
`TestANodeThatStallsWhileAnotherIsDeadMarksNoAnswer` shows that it serves. The 4 s and the 10 s are choices within the brief's ten seconds, and shorter ones would mark more answers. One stalled replica alone makes no query wait for them.
