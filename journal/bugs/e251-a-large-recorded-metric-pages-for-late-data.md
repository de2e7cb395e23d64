# E251: an alert on a large recorded metric pages for samples that were only late

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault (one sender is 25 s late)
- **Promise:** "Before an alert on a recorded series starts or ends, its recording rules are evaluated again, and the alert goes by what they give now. That covers any offset, and ranges of up to an hour" (docs/rules.md).
- **Shown:** 3 of 3 runs. The control, with 200 pods, passes.

A rule records `rate(requests_total[10s])` for 25,000 pods. An alert has `min_over_time(pod:requests:rate[120s]) < 5`: 120 windows, as an hour has at the default interval. Each pod serves 10 requests a second throughout.

One pod's sender stops for 25 s, and then delivers everything. A second later that pod is paged. No rule shows an error. The node has 256 MiB.

The same 25,000 pods on a node of 4 GiB give no false page, but the group then falls over three minutes behind (E250).

## The cause

Fairly sure, by the two controls and the code. `confirmer.audit` in `internal/rules/short_records.go` reads the whole recorded metric over the whole range, not just the pod in question. That needs more than the eighth of `--memory` that a rule may have, though the rule itself needs little. `withoutShortRecords` takes that refusal for a fault of the rule, and lets the change stand. Only the journal mentions that.

## The same mistake elsewhere

E252, `holeJudge.ask`, and the other callers of `isFault` in `internal/rules`. A check that could not run must never count as passed. Narrow it to the changing alerts, cut it into slices, and otherwise wait and tell the tenant.

## The fix

[Recorders wait](../late-samples.md) for a young gap, so the alert needs no check of its records. What is left after a gap of over `confirm_seconds` is E518.

## The test

`TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions.
