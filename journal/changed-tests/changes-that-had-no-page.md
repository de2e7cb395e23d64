# Changes since 9bd76629 that had no page

Date: 2027-01-10. Status: current.

A second reader, who wrote none of them, read every change to a test, simulation and checker since 9bd76629. These had no page. No seed has changed, and no limit on a false, lost or late page.

## Cluster version 11

| Tests | Change | Verdict |
|---|---|---|
| `TestBeforeFinalizingADeletionHasTheOldFormOrIsRefused`, `TestAMatcherOnTheReplicaLabelAvoidsNodesOfVersion9OrSaysSo`, `TestNoMarkerIsReplacedUntilTheUpgradeIsFinalized`, `TestAMachineIsItsTargetUntilTheUpgradeIsFinalized`, `TestTheLastReleaseIsSentNoSettingThatItLacks`, `TestANodeThatTakesNoNotesDoesNotStopARestore`, and the rows for version 9 in the tests of channels, sites and snapshots | Deleted with the writers of version 9 | Agreed. Each needs a node that writes version 9 or runs beside one, and an upgrade from there now takes a full stop |
| `TestAPageFromBeforeAnUpgradeIsFinalizedKeepsItsLabels` | Builds the old page by hand | Agreed. It demands the same labels |
| The four tests of a full stop in `upgrade_slow_test.go`, and the tests that play an unfinalized cluster | Moved up a version | Agreed. The steps and demands are the same. The attempts to roll from versions 1 and 8 stay, and one from 9 is new. The fault run `full-stop` still begins at version 8, so none begins at 9 |
| `TestFinalizingRenamesNoOTLPSeries` | Begins with the real program of version 9, and is now slow | Agreed, and closer to life. All its sums are the same. It has lost only the refusal of a setting at version 9, where this release no longer runs. Its neighbour demands such a refusal at version 10 |

## Answers

| Tests | Change | Verdict |
|---|---|---|
| `TestAnEstimateSaysSoToWhoeverReadsIt`, `TestAnEstimateDoesNotInventAReset`, `TestLongRangesAreAnsweredFromDownsampledPoints`, `TestAnEstimateSaysSoOnThePages`, the stories `downsampled` and `downsampled-apart`, and the benchmark's long queries | Ask for an estimate | Agreed. Without that they would compare exact answers with themselves. The tolerances are the same, and two now also demand that nothing is estimated unasked. The benchmark's long queries no longer time the default |
| `TestAnEqualityChangesNoHistogram` | `count(x != y)` is empty, where it was 1 | Agreed. The two differ only in an empty bucket, so the old row demanded the very fault of [T924](../bugs/t924-changes-counted-empty-buckets.md). Here Tidemark now differs from Prometheus's engine on purpose. Three new rows guard what the test is for |
| `TestAServiceCheckThatIsAcknowledgedIsStored` | Demands no warning | Agreed. The check is stored, and its value is compared |
| `TestOnlyAnInstallationWithoutAnIDFoundsACluster` | Deleted with the chart's job | Agreed. `TestTheChartFoundsNoCluster` keeps its check of the ID |

## Overload

| Tests | Change | Verdict |
|---|---|---|
| `TestARefusalIsKeptBackWhileTooManySendersAreDueBack`, `TestARefusalIsNotKeptBackFromASenderThatHasWaitedInTheKernel` | A refusal is kept back for 1.5 s, and not 4 | Agreed, with a doubt. Both are still exact, and a refusal is now meant to come within 2 s. But the 4 s were the fix of [C4](../bugs/c4-senders-that-ignore-retry-after.md). A sender that ignores `Retry-After` now returns nearly three times as often, and C4's case was not run again for this reading. The 4 s and both tests have since been put back |
| `TestNoRequestWaitsForAConnectionUntilAllAreBusy`, `TestARequestWaitsForItsTurnIfThoseUnderWayAreBounded`, and the benchmark's balancer | Each node has a share of the connections and a weight, and the nodes' probes wait in the writes' queue | Agreed, as a truer stand-in for a load balancer. But it is an easier workload when a node is slow, so compare two builds only under one `tidemark-lab`. `lab/verify` has a client for each node, so its workload is the same |

## The fault runs' move into `test/pool`

Agreed. `test/faults` itself has not changed: each run has its seed, load, duration, process and priorities, and a subtest that the table lacks still runs with its parent. On 32 cores, 24 ran at once. Now 18 to 29 places are shared with the other tests of real time, so the runs get no quieter a machine. Each has 30 minutes, where all had 60.
