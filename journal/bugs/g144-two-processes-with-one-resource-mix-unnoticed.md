# G144: two processes with the same resource mix in one series for good, with 200 and no warning

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use: two copies of a service whose SDK sends no `service.instance.id`, host or pid, as Go's default resource does not
- **Promise:** "Two senders may differ only in something that does not become a label. If they take turns, from the third switch one gets 400", and answers warn (docs/sending.md; S14). "Two processes never share a translated series" (S24). None of the listed exceptions, nor E508, has this case.
- **Shown:** 3 of 3 runs, with default names and with Prometheus's. Control (each has a `process.pid`): 0 of 1.

Two processes each count one order a second, and export a cumulative sum every 3 s. They differ in their start times, which are constant and a day apart, and in their totals. All 24 turns get 200. `rate` is about 27,400 for 2, complete and with no warning.

## The cause

Sure. `otlpDecoder.setVariant` in `internal/intake/decode/otlp_variants.go` leaves the start time out of the variant, and no contest begins while the variant stays the same. `journal/one-writer.md` rejects hashing it in, for senders whose start moves with each point. But a start time that goes *back* to an earlier value, again and again, is no restart, and the leader is already sent it.

## The same mistake elsewhere

Seen once: one process with two streams, `route=""` and no `route`, in one request and in the random order of a map. Each request gets 400 `conflicting_values`, but the series takes either stream by turns. `rate` was 1,174 for 1, complete and without `rejected:`. An empty attribute is in no variant either.

## The fix

What a leader keeps for a series now has ten bits of its start time, once that is two minutes old, so a start that moves with each point costs nothing. A point that was measured after a later process of the same variant began to write gets a writer of its own, and is [judged as any other](../second-writers-apart.md). Each restart therefore keeps a series in the judge's bounded table for five to seven minutes, as a new process ID already did. That was not timed.

An empty attribute is now part of the variant, so a stream with `route=""` and one without are known to be two, and answers warn.

In our first version, the retry of such a process's first point met itself under its former writer, and passed for a mirror.

## The test

`TestProcessesThatDifferOnlyInTheirStartsAreStoredApart` and `TestAProcessMayRestartUnderOneVariant` in `internal/intake`.
