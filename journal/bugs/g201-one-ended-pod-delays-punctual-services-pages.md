# G201: one pod that ends without a stale marker delays the pages of other, punctual services

Area: Late data

Harm: Lost pages

Cause: Senders that fail unseen

**A part of this bug is open.**

## Known issue

While one series has a gap that waits for confirmation, two kinds of alert about other series page up to 90 s later: those on `ALERTS`, and those on a record that their own group makes only after them. So do alerts on aggregates of records, for an interval after an edit of their groups.

## How it showed

An outside test of 566b0a45 found it.

- **Kind:** late page. It is new with 566b0a45
- **Takes:** plain use: two recording rules in a chain, a group with a `limit`, or a rule on `ALERTS`. Default settings
- **Promise:** "Alerts on regular, punctual series page no later than today". R31: pages leave at 16 s. The accepted price is for aggregates and records *over* the series that ended.
- **Shown:** 3 of 3 runs. `--control` passes. f5a61808 passes, also with `MODE=firing`.

A pod of service b ends. 20 s later service a breaches. No series of b can reach a's alerts.

| Alert, in seconds after the breach | f5a61808 | Now |
|---|---|---|
| `service:chain{service="a"} > 5`, on a record of a record, both `by (service)` | 18 | 87 |
| `limited:load{service="a"} > 5`, whose recorder's group has `limit: 100` | 18 | 87 |
| With `MODE=firing`, in which the pod that ends is firing: plain `load > 5` in a group with a `limit` | 17 | 87 |
| With `MODE=firing`: `ALERTS{alertname="Plain",alertstate="firing"}` | 19 | 87 |

The same alerts on raw series or on one level of records stay at 18 s. Where pods end more often than every 90 s, the delay should be permanent (not run). Chains of recorders are usual in kube-prometheus and in SLO rules.

## The cause

Fairly sure. `confirmedRecords` stops the whole rule for any gap (`awaitAny`), and relies on early passes for its other outputs. A recorder has none if it reads another rule's series, and no rule has if its group has a `limit` or it reads `ALERTS` (docs/rules.md, While a tenant is held).
That used to matter only in a hold. It now matters in health.

## The same mistake elsewhere

Not looked for.

## The fix, in part

- A group with a `limit` has early passes while it waits for confirmation, up to the watermark. They stop if a result is over the limit.
- A recorder that waits [says what it has kept back](../feeds.md). Its readers in any group await only that, and only if their matchers can select it. A recorder that reads records writes ahead in the same way.

The outside test now gives 18 to 21 s for ten of its eleven alerts, the chain among them. `RatioOfRecords` still takes 89 s, and with `MODE=firing` the alert on `ALERTS` should too.

## What is left

A recorder that comes after its reader may not write ahead, since the reader must see the value of the window before. Reading that selector with an offset of 1 ms would allow it, but changes what a range holds.
Early passes write no `ALERTS`, so there is nothing for their readers to go by.

## The tests

`TestAGapDelaysNoOtherServicesPageWhereverItsRecordersAre` generates chains and spreads them over groups. `TestAGapDelaysNoOtherAlertOfAGroupWithALimit` is for the limit. `TestAGapDelaysNoOtherAlertOnAlertsOrOnALaterRecorder` is an expected failure.
