# E345: a second post of an alert cuts it short, so it resolves and pages again

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use of the pager's API, by two senders or with two different ends
- **Promise:** "Other programs may post alerts to `/alertmanager/api/v2/alerts`, as they would to Alertmanager" (docs/pager.md). "A posted alert lapses at its `endsAt`" (PROMISES.md, P4).
- **Shown:** 3 of 3 runs. The control, which posts the same end each time, passed 1 of 1.

A job posts an alert that ends in an hour. The same alert is then posted without an end, as `amtool alert add` does, and later by the job again.

Alertmanager keeps the later explicit end, and its receiver is told "firing", once. Tidemark takes the end of the newest post, here `resolve_timeout`. Its receiver is told "firing", "resolved", and "firing" again.

A second post with an earlier end that is still in the future does the same (one run, by hand). So of two rulers with different intervals, the quicker one ends the alert when it stops.

## The cause

`mergeWord` in internal/partition/pagerstate/alert.go takes `posted.EndsAt` for an alert that goes on firing. Alertmanager's `Alert.Merge`, in the version that Tidemark links, keeps the old end if it is later and was given explicitly.

## The fix

From cluster version 12 an alert notes whether its latest post gave an end. If so, a later post can only put that end off, or resolve it.

## The test

`TestAnAlertThatIsPostedAgainEndsWhenItWouldInAlertmanager` compares 2,000 posts with `Alert.Merge`. The run above now passes.
