# U311: a Datadog host's series outlived its tags

Area: Queries, the UI and the commands

**Fixed.** No release had it.

## How it showed

`queue{env="prod"}` was empty and complete after an export and its import. It also was after the restore of a backup that was a day old, until the Agent next announced its tags. A broad retention rule selected the announcements of the series that it kept.

## The cause

The tags are points of `datadog_host_info` and keys in the catalog, and those tools did not know that other series need them.

## The fix

[The design's page](../host-tags-are-a-join.md#what-a-second-tester-found) has it. The tests are `TestAnExportAndItsImportKeepTheHostsTags` and `TestHostsKeepTheirTagsAfterTheRestoreOfAnOldBackup` in `test/cluster`, and `TestARetentionRuleTakesTheAnnouncementsOnlyByTheirName` in `internal/tenant`.
