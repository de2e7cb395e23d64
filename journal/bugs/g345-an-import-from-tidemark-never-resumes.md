# G345: an import from a tenant with a retention rule never carries on

Area: Storage, backups and imports

## How it showed

An outside test of 5805f5d4 found it. Each of four runs of a killed import began afresh. It was a regression, where the fixes of E311 and E313 met.

## The cause

The import's progress is named by the target's history, which included its former retention rules. The import adds the source's rules to those itself, dated by the present.

## The fix

From cluster version 12, a retention of the target's own that ends counts as one of its deletions, and the former rules are no part of the history.

## The test

`TestAnImportFromATenantWithARetentionRuleCarriesOn`.
