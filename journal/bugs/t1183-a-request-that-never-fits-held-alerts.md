# T1183: a request that could never fit held other senders' alerts

Area: Queries, the UI and the commands

Harm: Lost pages

**A part of this bug is open.** An outside test of the fixes to the intake found it. No release before 0.4.0 had it.

## Known issue

One request with more new series than a small node can hold gets 503 at every try, which probably holds its tenant's aggregates and absences for as long. 150,000 new metrics at 128 MiB did so in four tries of four, where 0.3.0 answered 413. The hold was not run. No test shows it yet.

## How it showed

A node had 128 MiB, and the retry horizon was 30 s. A batch job retried 20 MB of line protocol every 10 s. Another sender's `load` fell and its `beat` ended. Neither `sum(load) < 5` nor an absence had paged 170 s later. 1a1dfa2e answered 413, and paged after 5 and 15 s.

## The cause

The fix of [A74](a74-an-expired-token-or-a-small-nodes.md) answered 503. We took that to cost one retry horizon, but each retry began another, and none could succeed. **The rule:** ask for a retry only if it can succeed.

## The fix

That part is undone. A request is still stored in parts where that helps, and otherwise gets 413 again. The cost is that most senders drop it, which is part of A74's known issue.

We could have kept 503 and not waited for that sender. But then all that it has queued behind the request would be late with nothing waiting for it, and would be lost once its queue was full.

## The test

`TestARequestThatWouldFillASmallNodeIsRefused` in `test/cluster` demands 413 at the first try, without `Retry-After`.
