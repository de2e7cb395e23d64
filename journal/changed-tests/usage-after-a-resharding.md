# A test that waited for usage to double

`TestATenantIsReshardedAndRetriesAreStillStoredOnce` knew that series had begun anew in other partitions when the tenant's usage rose. That rise was the bug [T146](../bugs/t146-resharding-doubles-usage.md).

It now waits until a node holds half as many series again, where one more was enough before. It also wants the usage to be as it was at that moment. Its load and its check of the retries are unchanged.

`TestALongHoldIsAnnouncedWithItsRemedy` refuses its sender for lack of a majority, and wanted the advice to raise a limit. That advice was the bug T514, so it wants the right one.

## The second reader's verdict

An outside test of the fixes to teams' controls read it. As strict or stricter: the retries' check is unchanged, more series must move, and usage must be exact, though only at one moment inside `eventually`, so "stay" overstates it. The remedy test swaps one exact advice for the right one, and watermarkapi_test.go still has the advice for a limit.
