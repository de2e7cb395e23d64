# A34: while most nodes are down, a cluster without `--alertmanager` tells nobody

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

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

## Why `init` does not demand the flag

The plan was that `tidemark init` should refuse unless the nodes have `--alertmanager` or `--alertmanager none`, as it does for `--external-url`. But 0.4.0 documents clusters without it: `docs/security.md` lists what a new cluster needs,
and the reference gives the flag the default "None". A script that follows those would fail at `init`, and it could not be mended for both releases, since 0.4.0 takes `none` for a bad URL.

What is missing is an address, and those commands give none. So each way that keeps them working has to do without it, or to guess:

| Way | Why not |
|---|---|
| Refuse only at a terminal | People follow the same manual, and automated clusters, which are the large ones, stay as they are |
| Found the cluster, and exit with 3 from `init` or `status` | It breaks the same scripts one line later |
| Refuse the first rule or pager in its place | Those are documented too, and the refusal reaches a team that cannot set the flag |
| Page through the tenant `default`, or the only tenant with a pager | It guesses that this is the operator. In the second history a team is paged while its rules are on time |
| Print a warning | It is no fix |

So there is no fix that keeps those commands. The refusal is right for a release that may break them, after one in which `none` is accepted.

**The second reader's verdict:** the known issue is true, and so is the table. The refusal was built all the same, in 284ebdf6, and taken out again. It breaks every `init` beyond loopback that follows 0.4.0's manual without the flag, the Helm chart's default among them.
And it gains little: an operator who answers `none`, and every cluster that exists, is told no more than before. So the bug stays open, and `init` and `status` only warn.

## The marked test

`TestSomebodyIsToldOfAnOutageWithoutAnAlertmanagerOfTheOperators`, in `internal/ruler`. `TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime` is the second history.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for a tenant's pager without a majority. Not for the title: both histories need the same answer, to tell the operator, so that half is a missing address and not an ambiguity.
