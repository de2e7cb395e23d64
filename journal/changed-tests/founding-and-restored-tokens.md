# Tests of founding, of expired tokens and of restored ones

Date: 2027-01-10. Status: current.

These took a step that is now refused or that waits for the operator, or asserted a limit that is gone.

| Test | Was | Is |
|---|---|---|
| `TestAnOldDiskOnANewMachineGivesNoShortAnswer` | Marked for [L380](../bugs/l380-an-old-disk-grows-a-second-time.md). It asked 300 times, and allowed any answer but a short one that is complete | The node does not serve at all now, and each question would wait for seconds. With the same history, it requires the wait in the log, a 503, and that the disk is put aside once a member returns |
| `TestAnOldDiskOnANewMachineGrowsASecondTime` | Asserted that limit | `TestASingleNodesDiskOnANewMachineGrowsOnlyOnTheOperatorsWord` requires the wait, and then the same result after `init --grow` |
| `TestInitFoundsNoSecondClusterWhileTheFirstIsDown` | Marked for [D562](../bugs/d562-init-beside-a-running-cluster.md), without a bucket | The nodes have a bucket. Without one, they cannot be told from new nodes |
| `TestSendersThatComeBeforeARestoreAreCountedOnce` | Marked for [T231](../bugs/t231-senders-before-a-restore.md). The target ran before the restore | The target is founded by `init --from` while the senders write. The comparison with the source is the same, and the restore must exit with 0 |
| `TestARecoveryRepeatsTheRevocationsThatOnlyTheBucketKnowsOf` | A token read at once after a recovery | That token is confirmed first. The revoked one must still get 401 |
| `TestASenderWithAnExpiredTokenIsToldToKeepItsPoints` | Marked for [A74](../bugs/a74-an-expired-token-or-a-small-nodes.md), with a token that lived for a second | The token lived for 90 days, and expired an hour ago. The grace is a tenth of the life |
| `TestATokenEndsWithTheTokenThatMadeIt` | Marked for [A51](../bugs/a51-a-token-outlasts-the-token-or-signin.md). It asked for 401 | `TestATokenIsSuspendedWithTheTokenThatMadeItUntilItIsAdopted` asks for 503, which also gives no access, and then adopts the token |
| `TestAValidRequestThatIsLargerThanASmallNodesAllowanceIsStored` | Marked for A74. It asked for 204 | Deleted. The 413 stays, and `TestARequestThatWouldFillASmallNodeIsRefused` asserts it for the same request |

## The second reader's verdict

| Test | Verdict |
|---|---|
| `TestAnOldDiskOnANewMachineGivesNoShortAnswer` | Agreed. The history is the same, and a 503 with the wait in the log is more than "whole or marked" |
| `TestAnOldDiskOnANewMachineGrowsASecondTime` | Agreed. It asserted a fault. The new one ends with the same check of the points |
| `TestInitFoundsNoSecondClusterWhileTheFirstIsDown` | Agreed, though it covers less. Without a bucket, `init` still founds a second cluster, as [the guarantees](../../docs/guarantees.md#a-node-that-began-alone) say. A person must now ask for that, since the chart has no job for it |
| `TestSendersThatComeBeforeARestoreAreCountedOnce` | Agreed. The oracle and its cases are the same. A cluster that was founded without `--from` still has the fault and exits with 3, which `TestARestoreThatChangesHowSeriesAreNamedSaysSoAndTouchesNone` demands as before |
| `TestARecoveryRepeatsTheRevocationsThatOnlyTheBucketKnowsOf` | Agreed. Only the kept token is confirmed, and the revoked one must get 401 and not the 503 of an unconfirmed one |
| `TestASenderWithAnExpiredTokenIsToldToKeepItsPoints` | Agreed. A token of one second was only a way to get an expired one. It is no longer marked, and a table in `access` has both sides of each bound |
| `TestATokenEndsWithTheTokenThatMadeIt` | Agreed. The token reads nothing either way, and the new test adds that a stranger cannot adopt it |
| `TestAValidRequestThatIsLargerThanASmallNodesAllowanceIsStored` | Put back, with its mark. Senders still drop those points, so [A74](../bugs/a74-an-expired-token-or-a-small-nodes.md) is listed as a limit |
