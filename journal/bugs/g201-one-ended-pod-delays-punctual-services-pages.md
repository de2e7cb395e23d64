# G201: one pod that ends without a stale marker delays the pages of other, punctual services

Area: Late data

Harm: Lost pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

While one series has a gap that waits for confirmation, some alerts about other series page up to 90 s later: those on a record of a record, on `ALERTS`, and many on an aggregate or a ratio of records.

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
- The fix of [G206](g206-an-alert-runs-ahead-of-its-groups-waiting-recorder.md) would have added every aggregate of the same group's records to the list. Such an alert now awaits only those gaps of its recorders that can reach it (`internal/rules/confirm_feeds.go`).

The outside test still shows 89 s for the chain, and since G206's fix also for `sum(service:load{service="a"})` and for a ratio with a record that its group makes later. By reading, the first is because a recorder's gaps are not narrowed by the reader's matchers, and the second because that recorder writes nothing ahead.

The same was written for chains, and taken out again. A recorder that reads another may not write ahead at all, since it could not be finished after an edit (`outlastEdits`). That must change first.
For a reader in another group, the recorder's lane would have to tell it which outputs it has kept back.

## The test

`TestAGapDelaysNoOtherAlertOfAGroupWithALimit` and `TestAnAlertThatWaitsForConfirmationDelaysNoOther`. `TestAGapDelaysNoOtherAlertOnAChainOfRecords` is an expected failure.
