# E506: a takeover drops edits that were not yet copied

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Old disks and recoveries

**This bug is open.**

## Known issue

A takeover still drops some of what the old cluster acknowledged and was not copied: the deletion of a dashboard or of a tenant, and the items that were edited there after the promotion. A token whose revocation was not copied keeps all its scopes until the old cluster returns.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault: a promotion during a cut
- **Promise:** G4, D1, A4
- **Source:** `docs/regions.md`, "Taking over" step 3, and "When the old cluster returns"

At f5a61808 all such edits, deletions and revocations were dropped, also when the old cluster returned with them.

## The cause

The fill copied only samples, and a yield wiped the old cluster's list of deletions.

## What is fixed

The answer to a yield has the old cluster's deletions of series, its revocations, its new tokens, and the settings, rule groups and pager that people have edited. The promoted tenant takes those, with the silences and dashboards, unless it has had the same item edited. [What a takeover keeps](../what-a-takeover-keeps.md) says why edits after the promotion, and a tenant's deletion, stay behind. A dashboard's deletion leaves no record to go by.

## The tests

`TestAPromotedTenantEndsWithTheEditsOfBothClusters`, `TestATakeoverKeepsTheSilencesAndDashboardsThatWereNotCopied` and `TestTwoRegionsEndAsOneThatNeverFails`. `TestATakeoverKeepsTheDeletionOfADashboard` shows what is left.
