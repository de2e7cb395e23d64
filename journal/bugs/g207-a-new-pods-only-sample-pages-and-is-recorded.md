# G207: a new pod that is cut off after its first sample makes an average page, and records wrong

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

If a new series is cut off after its first sample, an aggregate goes by that sample for a minute, and may page or be recorded wrongly. No test shows it yet.

## How it showed

An outside test of 566b0a45 found it.

- **Kind:** false page, and wrong answer
- **Takes:** a rare case: a series' samples come 60 s late from its second one on, and no older series of the rule is late. Default settings
- **Promise:** B1, B11. It is what is left of E226.
- **Shown:** 3 of 3 runs, two of them with another script. `--control`, with two samples before the cut, passes. f5a61808 has it too.

The new pod's first sample is 9, as at a start. `avg(load) > 4` with `for: 30s` pages, and nine records of `sum(load)` read 10 for 2, for good. All other series of the metric have a step of 5 s.

## The cause

Sure, and chosen on purpose. `missedIn` (internal/rules/gaps.go) takes an aggregated series with one point to have `commonStep`, a minute, so that new pods do not delay their job's pages. Any `for` under a minute passes in that time.
The step of the selector's other series would serve that aim too. Otherwise the manual should name this exception.

## The same mistake elsewhere

Not looked for.

## The fix

None yet. The nodes list only the series that have gaps, so the rule does not learn the others' step. The manual names the exception.

## The test

No test shows it yet.
