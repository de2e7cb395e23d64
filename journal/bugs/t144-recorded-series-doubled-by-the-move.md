# T144: moving from a Prometheus with `external_labels` splits recorded series in two, so sums double and page falsely

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

Moving from a Prometheus with `external_labels` splits recorded series in two, so sums double and page falsely. It takes an operator's ordinary step. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3.

A real Prometheus has one target, `external_labels: {cluster: eu-1}`, and records `job:up:sum` as `sum by (job) (up)`. Follow the documents: write to Tidemark, set the tenant's `external_labels`, take the rules out of Prometheus, and apply them.

Expected: one series that goes on, with the value 1.

Got:
- The past is `job:up:sum{cluster="eu-1", job="p"}`, and Tidemark goes on with `job:up:sum{job="p"}`. So `sum(avg_over_time(job:up:sum[1d])) > 1.5` **fires with the value 2**, although the two never overlap. It would do so for its whole range.
- `rules replay --record` does not see that the past is recorded, and writes it again. `sum(job:up:sum)` in the past then changes from 1 to 2, for good.

On a cluster of three, multi-window SLO rules paged twice for each alert, with and without `cluster`. They also gave two remaining budgets, -99.7 and -18.3, because the rule over 30 days goes on recording the dead twin.

## The cause, as the tester gave it

Prometheus adds its external labels to recorded series as it sends them, and `import --label` does too. Tidemark adds the tenant's `external_labels` only to alerts. `present` in internal/ruler/replay/record.go compares whole sets of labels. I am sure of this.

## The same mistake elsewhere, and a fix that would end its whole kind

Any rule whose aggregation drops the external labels is affected. T145 is the other half: reads see labels that they did not see in Prometheus.

Add the tenant's `external_labels` to recorded series that lack them, in the ruler and in the replay. Until then, the documents should say so, and `--record` should refuse a metric that is stored with just those further labels.

## What has been tried

No fix has been tried yet.
