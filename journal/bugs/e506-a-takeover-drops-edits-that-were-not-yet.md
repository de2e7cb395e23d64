# E506: a takeover drops edits that were not yet copied

Area: Joining, replacing and recovering

Harm: Lost data

Cause: Old disks and recoveries

**This bug is open.**

## Known issue

A takeover still drops some of what the old cluster acknowledged and was not copied: the deletion of a tenant, and the settings, rules and pager that were edited there after the promotion. A token whose revocation was not copied keeps all its scopes until the old cluster returns.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault: a promotion during a cut
- **Promise:** G4, D1, A4
- **Source:** `docs/regions.md`, "Taking over" step 3, and "When the old cluster returns"

At f5a61808 all such edits, deletions and revocations were dropped, also when the old cluster returned with them.

## The cause

The fill copied only samples, and a yield wiped the old cluster's list of deletions.

## What is fixed

The answer to a yield has the old cluster's deletions of series, its revocations, its new tokens, and the settings, rule groups and pager that people have edited. The promoted tenant takes those, with the silences and dashboards, unless it has had the same item edited. [What a takeover keeps](../what-a-takeover-keeps.md) says why edits after the promotion, and a tenant's deletion, stay behind.

A dashboard's deletion left no record to go by, and its absence could be a loss. So a followed tenant now notes the deletion among its edits in the catalog first, which makes it need the catalog. A dashboard that was saved in the old cluster after the promotion is taken too, unless it has been saved or deleted in the new one.

## The tests

`TestAPromotedTenantEndsWithTheEditsOfBothClusters`, `TestATakeoverKeepsTheSilencesAndDashboardsThatWereNotCopied` and `TestTwoRegionsEndAsOneThatNeverFails`. `TestATakeoverKeepsTheDeletionOfADashboard` has the dashboards, and `TestATakeoverKeepsARuleGroupThatTheOldClusterTookAfterThePromotion` shows what is left.
