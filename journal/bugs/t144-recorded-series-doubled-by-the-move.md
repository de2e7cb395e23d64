# T144: moving from a Prometheus with `external_labels` splits recorded series in two, so sums double and page falsely

Area: Rules and the pager

## What happened

A recording rule that is moved unchanged from a Prometheus with `external_labels` goes on without those labels, so sums over the move double and can page falsely. `rules diff` and `rules apply` name each such rule and its readers. Add the labels that they give before you apply.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3.

A real Prometheus has one target, `external_labels: {cluster: eu-1}`, and records `job:up:sum` as `sum by (job) (up)`. Follow the documents: write to Tidemark, set the tenant's `external_labels`, take the rules out of Prometheus, and apply them.

Expected: one series that goes on, with the value 1.

Got:
- The past is `job:up:sum{cluster="eu-1", job="p"}`, and Tidemark goes on with `job:up:sum{job="p"}`. So `sum(avg_over_time(job:up:sum[1d])) > 1.5` **fires with the value 2**, although the two never overlap. It would do so for its whole range.
- `rules replay --record` does not see that the past is recorded, and writes it again. `sum(job:up:sum)` in the past then changes from 1 to 2, for good.

On a cluster of three, multi-window SLO rules paged twice for each alert, with and without `cluster`. They also gave two remaining budgets, -99.7 and -18.3, because the rule over 30 days goes on recording the dead twin.

## The cause

Prometheus adds its external labels to recorded series as it sends them. Tidemark adds the tenant's only to alerts. And the replay compared whole sets of labels.

The rule that was broken: a rule file that is moved as the manual says gives the same series and pages, or the move names each rule that will differ.

## What 0.4.0 did

`rules diff` and `apply` name each new recording rule that drops an external label with which its metric is stored, and say what to add. They name its readers too. Package `ruler/moving` finds them. The file is loaded as it is.

A replay also takes a stored series that has the external labels for the one that lacks them, and so does not fill it in again.

## What was tried and undone

In b6d1ff4c `apply` added the labels itself, and the steps above gave one series. But it had to guess which rules came from Prometheus, and which labels it had added before. It guessed wrongly in [T1102](t1102-apply-labelled-a-rule-of-another-sender.md) and [T1103](t1103-apply-copied-a-namesakes-label.md). It also took its labels off again under a token without `read`, or after a change of `external_labels`, as mimirtool and the API did.

Labelling only the metrics that are stored with the label would still keep a later `recorded / sum(x)` from matching. Refusing the file would stop deployments that work today.

In a99eb438 the node that took a group gave a new recording rule the label, if every stored series of its metric had it. It also rewrote the readers, to take the label off where the other side lacked it. The steps above gave one series. But whether a side has the label was judged once, from one group and from the stored past. That was wrong in [T1410](t1410-a-move-in-two-stages-lost-pages.md), [T1411](t1411-a-new-slo-never-paged.md), [T1412](t1412-an-edit-took-the-label-off.md), [T1413](t1413-groups-posted-together-lost-pages.md) and [T1414](t1414-alerts-kept-a-moved-rules-label.md). Three of those lose pages for good, in uses that work in 1a1dfa2e, while this bug passes with its ranges and is warned of. Taking the label off both sides would fail on duplicate series wherever a range has both kinds.

## What else was weighed

| Design | Why not |
|---|---|
| The ruler adds the labels to all recorded series | It renames the series of running tenants, which doubles their sums in just this way. Where the labels are only for alerts, `raw / recorded` no longer matches. |
| The same, for new tenants only | They still meet that mismatch, and each change of `external_labels` renames all that they record. |
| Rules do not see the external labels, as in Prometheus | That is exact, but `$labels.cluster` and `{cluster="eu-1"}` work today and would stop. |
| The label is added to each `by` | `sum(x) or vector(0)` then gives two series, and pages on `== 0`. |

None was built. In the rule's own text the label is visible, is backed up, and changes only by an edit.

## What it cost

One more request for each of these commands, and for a tenant with external labels a list of rules and one query for each label. With a token that may not read, the command warns that it has not compared the rules. mimirtool and the API name nothing. No format changes.

## The fix

A group now [says which Prometheus it comes from](../moved-rule-groups.md), and `rules apply` refuses to guess. The checks that named such rules are deleted.

## The tests

`TestMovedRulesGoOnWithTheSeriesOfPrometheus` in `test/cluster`, and the two oracles of that page.
