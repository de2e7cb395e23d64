# E221: a late host's last value pages, if the alert also reads one series that is on time

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: one host's link is down for 85 s. Default settings
- **Promise:** "Even with no sign of a failure, an alert waits until a gap is `confirm_seconds` old before it starts or ends for lack of samples." (docs/guarantees.md; R21)
- **Shown:** 3 of 3 runs. The control, without the cut: 0 of 1

One of three hosts delivers its samples up to 75 s late. With all samples, none of these fires. All three page:

    log_position{role="primary"} - on (job) log_position{role="replica"} > 3000   # for: 15s
    time() - max(last_sync_timestamp_seconds) > 45
    load * on (node) group_left (team) node_info > 5                              # for: 45s

The replica kept up, the sync ran, and the load was high for one scrape. The same alerts on that host's series alone, without the join or the `max`, wait and do not page.

## The cause

Sure. An instant selector shows an outdated value during a gap. `lackFinder.walkSelector` (`internal/rules/lack.go`) makes a dependence only for `absent` or `sparse`, never for `low` or `high`.
The only cover is `confirmer.allSilent` (`confirm.go`), which gives up as soon as any series of the alert has a newer sample. That may be the primary, an idle standby, or an info metric from kube-state-metrics.

## The same mistake elsewhere

These paged too, once each: `rate(sum(c)[1m:15s]) < 2.5`, `sum(c) - sum(c offset 1m) < 140`, `count(load > 5) >= 2`.

Treat an open young gap of an instant selector as able to move its value either way. Let the alert go on only if the series without gaps give it by themselves, as `inevitable.go` does in a hold.

## The fix

Every selector of a rule is asked, and one series with a young gap is enough: [no record and no alert stands on a young gap](../late-samples.md). `allSilent` is gone.

## The test

`TestTheLastValueBeforeAGapStartsNoAlert`, and `TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions.
