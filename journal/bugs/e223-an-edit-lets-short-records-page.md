# E223: any edit of a group lets what it recorded during a gap page

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault (one host's link is down for 85 s), and an edit of the recording rule's group before its readers are past those records. Default settings
- **Promise:** "Before an alert on a recorded series starts or ends, its recording rules are evaluated again, and the alert goes by what they give now. That covers any offset, and ranges of up to an hour." (docs/rules.md, Confirmation; R25)
- **Shown:** 3 of 3 runs. The control, with the cut and no edit: 0 of 1

A group records `job:requests:rate1m` and alerts if that is under 26. The true rate is always 30. During the cut, `tidemark apply` changes only the alert's `runbook` annotation.

The alert waits for confirmation, all samples arrive, and then it pages.

Adding an unrelated rule to the group does the same, as does moving it to another file. With `min_over_time(rec[2m])` or `rec offset 1m`, random runs paged for edits made a minute after the gap was filled.

## The cause

Sure. `PlainSince` (`internal/ruler/holes.go`) is the group's `changedAt`, whatever was changed. `recomputation.recorded` (`internal/rules/recompute.go`) audits no window before that, so short records count as true. `journal/short-records.md` lists this as not covered, but the manual and the known issues do not.

## The same mistake elsewhere

`{__name__=~"job:c:.*"} < 2.6` paged for the same gap without any edit, and without waiting (one run). The manual excepts no such selector.

Date each recording rule by the last change of its own expression, labels and interval, and carry that over a move. Where it has changed, evaluate the superseded revision, which the catalog keeps for late readers.

## The fix

[Recorders wait](../late-samples.md) for a young gap, so there is no short record for an edit to hide. What is left after a gap of over `confirm_seconds` is E518.

## The test

`TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions, and edits its groups.
