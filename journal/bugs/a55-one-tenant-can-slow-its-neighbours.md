# A55: one tenant can slow its neighbours

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

One tenant can keep another's rules from growing, keep cores busy by deleting or notifying, or double neighbours' write p99 with its first flood. With no right sender, a fast neighbour stops a relay for an hour (K504).

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Against the brief's "must not slow down". Fixable: charge that work.

## What has been tried

The first part shows on today's code: a tenant with 36% of the catalog's room cannot add a group once one other has taken all that it may. `TestOneTenantKeepsNoOthersRulesFromGrowingToAnEqualShare` in `catalog` is marked as expected to fail.
It follows from the rule that each may hold what it leaves free, and only room that can be taken back would end it.

Rewriting blocks for deletions is still charged to nobody, by a reading of the compactor. We weighed resting between those steps on a node that is short of processors, and did not build it: [blocks pile up](../deleting.md#deleting-without-pause) when the compactor falls behind, which slowed everybody far more. The other parts were not run.
