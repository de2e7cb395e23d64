# G103: a request that is retried across a change of naming is stored twice

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

A request that is retried over ten minutes after a change of a setting that names series, and was first stored before it, is stored twice.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault (a lost answer, a timeout, or a 503 after storing) while a setting that names series is changed, as the manual tells older tenants and refused senders to do. A sender that is in its retry loop at that moment is enough
- **Promise:** retried points are stored once (B7, G3); a retried delta counts once (S9); "For ten minutes after any change of how series are named, a sender's next sample ends its former series, so no sum doubles" (docs/sending.md; S25)
- **Shown:** 2 of 2 runs. The control, with the change after the retry: 0 of 1.

An OTLP export is stored, and its answer is lost. `otlp_scope_version_label` is set to `always`. The sender retries, and gets 200.

300 orders then count as 400, for good. A gauge of 1 sums to 2 until the sender's next sample, so a rule on that sum can page. The answers are complete, with no warning.

## The cause

The retry gets other labels, so it is another series. `findRenamed` (`internal/intake/renaming.go`) does compute the former labels, but only writes a stale marker there, at the time of the request's first point. A stale marker gives way to a value, and the first try has put one at that very time. Nothing looks whether the former series already has the delta.

## The same mistake elsewhere

Each setting in `tenant.Renamings`: `ha_replica_label`, `influx_bucket_label`, `otlp_*` and `datadog_normalize_names`, and probably a change of a Datadog host's stored tags. Naming each point by the settings in force at its own timestamp would make a retry get the same labels.

## What has been fixed

While a renaming is under way, a request with points from before it, or from its first minute, first reads whether a former series has one of them. If so it is a retry, and is stored under the former names. That costs such a request one read, and it gets 503 if the read fails. `TestARequestThatIsRetriedAcrossAChangeOfNamingIsStoredOnce` in `test/cluster` shows it.

Naming each point by the settings of its own time lost on paper: whoever changes a setting and then sends older samples would get the former names.

## What failed

Commit 2787438a kept former namings for good, and went by the request's own times, however late it came. But a stored sample with the same time is only a sign of a retry. A sender that [repeats an old line](g361-a-repeated-line-made-requests-retries.md) then counted twice without end, and [another sender's history](g362-another-buckets-history-passed-for-a-retry.md) was refused. Both are mended, but a single line with another sender's time and value still passes for its retry. That is tolerable for ten minutes after a change, and not for good, so we put the bound back.

## What is left

The catalog keeps a former naming for ten minutes. `TestARetryLongAfterAChangeOfNamingCountsOnce` in `internal/intake` is marked as expected to fail.
