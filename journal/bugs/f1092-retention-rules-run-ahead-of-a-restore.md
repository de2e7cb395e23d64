# F1092: retention rules deleted restored points before the rule groups that read them were loaded

Area: Storage, backups and imports

## How it showed

A tenant had a retention rule of two hours, and an alert that read a day of a matching metric. So its cluster spared that day, and a backup had it.
A restore into an empty cluster that took over five seconds exited with 0, and left two of ten hours. The alert was then loaded onto that gap. The bug was in no release.

## The cause

A restore sets the settings first and the rule groups last. In between, the retention rules ran, and saw no group to spare anything for.

## The fix

| Choice | Verdict |
|---|---|
| Load the groups first | They would page for the points that are yet to come. |
| Set `retention_rules` last | A restore that is interrupted would leave the tenant without them, and the next [would not bring them back](f1090-a-restore-brings-back-a-retention-rule.md). |
| **A setting, `restoring`, that suspends them** | Kept. It comes in the same change as the rules, and goes after the last group. An interruption only keeps points for longer. |

A deletion now also needs the very revision of the settings by which it was planned, and not only its rule.

`TestRetentionRulesWaitUntilARestoreHasLoadedTheRuleGroups` holds the restore back before its groups, until another tenant's rule has been carried out.
