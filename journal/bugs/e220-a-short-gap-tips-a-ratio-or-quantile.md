# E220: a short gap makes an error ratio, a quantile or an average page, without confirmation

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page, and a false resolution with a repeated page
- **Takes:** an ordinary fault: one host's link is down for 85 s. Default settings
- **Promise:** "So no alert starts or ends for lack of samples until they have been missing for `confirm_seconds`. [...] If the samples arrive in that time, nobody is notified." (docs/rules.md, Confirmation; R21)
- **Shown:** 3 of 3 runs. The control, without the cut: 0 of 1

One of three hosts delivers its samples up to 75 s late. Every rate is constant, and Prometheus finds no breach. These page after the usual 16 s:

    sum(rate(requests_total{code="500"}[2m])) / sum(rate(requests_total[2m])) > 0.025
    histogram_quantile(0.95, sum by (le) (rate(latency_bucket[1m]))) > 0.5
    avg(rate(cpu_seconds_total[1m])) > 0.8

A ratio that truly fires throughout resolves, and pages again. `sum(rate(...)) < 100` in the same group waits, as promised.

## The cause

Sure. `internal/rules/lack.go` asks for gaps only where it knows which way they push: "What it does not know has no such effect".

- `ofOperands`, and `confirmer.lacking` with `against`, assume that what is missing on both sides of a ratio leaves it as it was. That is true only if all hosts have the same ratio.
- `ofAggregated` lets no absent series move `avg`, `quantile` or `stddev`.
- `ofSubject` gives `histogram_quantile` only `presence`.

## The same mistake elsewhere

These paged too, in one run each: `ok / total < 0.95`, `quantile(0.1, rate(...)) > 0.8`, `stddev(rate(...)) < 0.1`, `sum(rate(...)) ^ 2 < 6`, and `rate(x[1m]) < 1.2 * scalar(avg(rate(x[1m])))`, for the healthy hosts.

Reverse the default: a young gap in any series that reaches the alert makes its change wait, unless the expression proves that it cannot be the cause.

## The fix

As for E500: [no record and no alert stands on a young gap](../late-samples.md).

## The test

`TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions.
