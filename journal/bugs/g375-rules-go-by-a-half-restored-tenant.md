# G375: rules go by a half restored tenant

Area: Storage, backups and imports

## How it showed

An outside test of b3baedd5 found it. A team applied its rules between `init --from` and `restore`. An alert on a day's sum paged, and a recording rule stored 0 for 600, for good.

## The cause

The fix of G343 marked no rule's query, on the guess that a tenant has no rules until the restore gives it them.

## The fix

A rule's query is incomplete too if it reads the time before the backup, so its group waits. That ends with the restore, or when the loss is accepted.

## The test

`TestADeletedTenantsAnswersAndRulesWaitForItsRestore`.
