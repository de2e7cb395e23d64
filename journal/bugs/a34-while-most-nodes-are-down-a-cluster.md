# A34: while most nodes are down, a cluster without `--alertmanager` tells nobody

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

While most nodes are down, a cluster without `--alertmanager` tells nobody. A tenant's pager is mute while its partition lacks a majority.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: route the operator's alert from memory.

## Two histories

One node of three hears nothing from the other two for ten minutes, and reaches the tenants' receivers. There is no `--alertmanager`.

1. The other two are down. No rule is evaluated, and somebody must be paged.
2. The node is cut off, and the others evaluate and page on time. No tenant may be paged.

The node sees the same in both. That rules out only paging a tenant. The operator is to be told in both, so that half can be fixed: without `--alertmanager` the cluster lacks only their address.
Using the pager of the tenant `default` was weighed, but in a shared cluster that is just another team. A flag that names the operator's tenant would be an option, as `--alertmanager` is.

Likewise a pager without a majority cannot tell whether the others have sent a due notification, or have taken a silence for it.

## The marked test

`TestSomebodyIsToldOfAnOutageWithoutAnAlertmanagerOfTheOperators`, in `internal/ruler`. `TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime` is the second history.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for a tenant's pager without a majority. Not for the title: both histories need the same answer, to tell the operator, so that half is a missing address and not an ambiguity.
