# Tests of the writers of cluster version 10

f5a61808 is released, so this build writes versions 11 and 12, and a cluster of version 10 takes a full stop. The tests that asked for version 10's behaviour went with its writers.

| Test | What became of it |
|---|---|
| `TestUpgradingFromTheLastReleaseRenamesAndDoublesNoSeries`, `TestAnUpgradeRenamesNoDatadogSeriesAndWidensNoToken` | They upgrade from 9bd76629 by a full stop, with the same checks before and after it. They no longer go back, which such a cluster cannot |
| The four tests of a full stop "before version 10" | They start from version 10. That of keeping older releases out has it as a fourth case |
| `TestPromises/upgrade` | It rolls from f5a61808. `full-stop-from-10` is new |
| `TestALatePartOfAnUnannouncedFlushDoublesNoSumDuringAnUpgrade`, `TestNoWriterIsRefusedUntilTheUpgradeIsFinalized`, `TestNoHalfIsPassedOverUntilTheUpgradeIsFinalized`, `TestARecoveryBeforeTheUpgradeIsFinalizedMarksNoToken`, `TestOneNoticeForEachSetOfLabelsStandsForTheWithheldAlertsBeforeAnUpgradeIsFinalized`, and one case each of five more | Deleted. They asserted what a node does while it writes version 10 |
| The ruler's tests of groups without an anchor | Kept, since such groups are stored |
| `TestWhoIsHeldWhenSomeOfThirtyThousandTenantsFallBehind` | It had run with version 10's holds without saying so. It now runs with the default ones, counts a hold for all tenants as 30,000, and expects the same numbers |
| `TestTenantsWithinTheirLimitsCannotMakeTheCatalogTooLargeForACall` | It had run at version 9. It now fills the room of version 11, and compares it with the limit of an answer, in which that version sends the catalog |

## The second reader's verdict

As strict, with a gap: the two tests of naming had been the only ones in which a mixed cluster, and a return to the last release, rename no series. `TestUpgradingFromTheLastReleaseRenamesAndDoublesNoSeries` is therefore back with its old steps, from f5a61808, beside the full stop. The test of Datadog's tags is about tenants from before version 11, so it has only the full stop.
