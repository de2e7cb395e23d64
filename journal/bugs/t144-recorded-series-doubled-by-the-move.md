# T144: moving from a Prometheus with `external_labels` splits recorded series in two, so sums double and page falsely

Area: Rules and the pager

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

## The fix

`rules apply`, `diff` and `replay` add an external label to the `labels` of the recording rules that drop it, if they are new, and one of their metrics is stored with that label. A running rule keeps the label if it has it, and never gets it otherwise. If the label would keep the sides of some operator from matching, none is added, and the recorders and their readers are named. Package `ruler/moving` decides that.

A replay also takes a stored series that has the external labels for the one that lacks them, and so does not fill it in again.

## What else was weighed

| Design | Why not |
|---|---|
| The ruler adds the labels to all recorded series | It renames the series of running tenants, which doubles their sums in just this way. Where the labels are only for alerts, `raw / recorded` no longer matches. |
| The same, for new tenants only | They still meet that mismatch, and each change of `external_labels` renames all that they record. |
| Rules do not see the external labels, as in Prometheus | That is exact, but `$labels.cluster` and `{cluster="eu-1"}` work today and would stop. |
| The label is added to each `by` | `sum(x) or vector(0)` then gives two series, and pages on `== 0`. |

None was built. In the rule's own text the label is visible, is backed up, and changes only by an edit.

## What it cost

One more request for each of these commands, and for a tenant with external labels a list of rules and one query for each label. With a token that may not read, the command warns and loads the file as it is, which also takes off the labels that an earlier one added. So do mimirtool and the API, without a warning: the manual says to put the labels into the file for them. No format changes.

## The tests

`TestMovedRulesGoOnWithTheSeriesOfPrometheus` in `test/cluster`, and `TestWhichRulesGetTheLabelAndWhichAreNamed` in `ruler/moving`.
