# S4: one tenant's rule made every full backup impossible to restore

Area: Storage, backups and imports

## How it showed

This is also X3. A rule stored a label that was cut inside a character, or a histogram with negative counts. The backup succeeded, and the restore stopped at the first 400, every time. Another tenant got 66 of 100 points and no rules, and all limits stayed lifted. A rule namespace `%2E%2E` did the same.

## The cause

A restore sent points as any sender does, so the intake refused what only rules can make. Any error ended the whole restore. And `url.PathEscape` leaves dots alone, so the namespace became a step along the path.

## The fix

A restore's writes carry `X-Tidemark-Verbatim`, which needs the admin scope. The intake then takes labels as they are, and checks a histogram's shape and size but not its counts. Refusing such output in the rules would not help the backups that have it already, and a difference of histograms is a fair thing to record.

A restore now tells two kinds of error apart. An *outage* of the cluster or the store ends it, with status 1. Anything else concerns one file, request, dashboard, silence, rule group or tenant: it is named, the rest is loaded, and the status is 3. The limits are put back in either case, and after an interrupt. Names that are only dots are escaped.

## The tests

`TestWhateverARuleHasStoredCanBeRestored`, `TestOneTenantsRuleCannotSpoilTheRestoreOfAll` and `TestANamespaceOfDotsCanBeRestored` are the first cases, on real processes. They fail with the program from before the fix. So do `TestARestoreGoesOnPastWhatTheClusterRefuses`, `TestARestoreThatFailsPutsTheLimitsBack` and `TestOnlyAnAdministratorWritesVerbatim`.

## What it cost

A damaged archive now gives status 3 and not 1. Nodes of earlier releases ignore the header, so restoring into those names such points and exits with 3. So does a histogram over the intake's limit on buckets. A restore that is killed outright still leaves the limits lifted until it is run again.

## What failed first

Nothing.

## How it was attacked

The first test now also compares what the rule stored in both clusters. A proxy refused the points, and then the rules, with 400 and with 403. `TestARestoreGivesWhatTheSourceAnswered` runs random histories with rules' output, deletions, reused names, reshardings and changes of retention on a real S3 server. It compares the source with restores of a full backup, an incremental one and the bucket.

A second reader ran the first cases again as they were written, and they passed. A token with only the write scope got 403 for the header on seven routes. An administrator's histograms with negative, infinite and NaN counts, and labels that are not text, were stored and queried, which found [D17](d17-verbatim-zero-bucket.md). A restore that is killed is [D14](d14-killed-restore.md), which has since been fixed.
