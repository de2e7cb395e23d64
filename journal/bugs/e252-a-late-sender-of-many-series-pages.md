# E252: a late sender pages at once if it has many series

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault (one host's link is down for 50 s)
- **Promise:** "No alert starts or ends for lack of samples until they have been missing for `confirm_seconds`" (docs/rules.md; R21 and B1).
- **Shown:** 2 of 2 runs. Both controls below pass.

One load balancer has 90,000 series, beside three small hosts, on a node of 256 MiB. All settings are the defaults. The rule `sum(rate(requests_total[15s])) < 45000` runs without error. The large host's sender stops for 50 s, and then delivers everything.

`TrafficDropped` pages 27 s into the gap, where `confirm_seconds` is 105. With all samples, the sum never fell under 90,000. Nothing says that confirmation was left out.

With 900 series, or with the same 90,000 on a node of 2 GiB, the rule waits with the reason `confirmation`, and nobody is paged.

## The cause

Fairly sure, by the two controls and the code. `confirmer.findGaps` in `internal/rules/confirm.go` has the nodes list every series that has a gap, with all its labels. That takes several times the rule's 64 bytes a series, so it passes the limit `memory` long before the rule does. `confirmer.ask` then "finds nothing if the query is beyond a limit". So the more data is late, the less is awaited. Only the journal mentions that.

## The same mistake elsewhere

E251, and `holeJudge.ask` in `holes.go`. Have the nodes reduce gaps to one for each group of the alert's labels. If a check still cannot run, treat the gap as young until `confirm_seconds` have passed, which needs no query.

## The fix

A check that is over a limit counts as a gap at the end of the window, so the rule waits until any gap would be old.

## The test

`TestARuleWhoseGapsCannotBeCheckedWaitsUntilAnyWouldBeOld`.
