# E161: two senders with the same times and values are refused if they share a request, and samples are lost

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** plain use, with default settings
- **Promise:** "Deltas add up and are never refused for this. Nor are two senders with the same times and values" (docs/sending.md). "The same value again gets 2xx" (the same page).
- **Shown:** 3 of 3 runs. The control, with the same exports in separate requests, passed 1 of 1.

Two redundant Collectors report one counter with the same times and values, as they do where the source stamps its samples. During an upgrade their scopes' versions differ. A gateway batches both into one request.

Every such request gets 400 with `conflicting_senders`, from the first on, and answers warn that points "may be missing or mixed up". When the older Collector then stops, the one that remains gets 400 for its next two exports, and those samples are stored by nobody.

Two Datadog gauges that differ only in case, as `Env:Prod` and `env:prod` do, and have equal values in one flush, also get 400 every time (5 of 5, by hand).

## The cause

In internal/intake/variant, `firstRun` sets `twin` for an equal time, whatever the values. `admit` skips its test for a mirror if `twin` is set, and `switchTo` locks the series at once. `dropRivals` in internal/intake/forward/writers.go then looks for the point in the shard, where it is not yet, since it lies in the same batch. Sure.

## The same mistake elsewhere

`isMerged` in decode/otlp_names.go also refuses a second spelling in one request without looking at values. Drop points that repeat another of their series, in time and value, before anything judges them.

## The fix

A suspected second writer is now [stored apart](../second-writers-apart.md), so no verdict costs a sample. A point whose millisecond is taken goes to the half that has it, in the same request too, and an equal value shows a mirror. The decoder leaves two spellings of a live series to the leader.

## The test

`TestMirrorsShareTheirSeries` in `internal/intake` now batches mirrors into one request, and lets one of them stop.
