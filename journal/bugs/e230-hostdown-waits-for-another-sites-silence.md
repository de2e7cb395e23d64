# E230: `HostDown` does not page for a dead host while any other site is silent

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page (withheld for up to `patience_seconds`, two hours)
- **Takes:** two ordinary faults: one site is cut off or dead, and a host dies in another. The starter pack, with default settings
- **Promise:** "With the default settings the page comes two to three minutes after the host dies." (docs/hosts.md; R26). "`x unless y`: It is a retry horizon late, if the missing series is known to be another sender's." (docs/on-call.md)
- **Shown:** 4 of 4 runs. The control, with the same faults and the rule without its `unless`: 0 of 1, with the page after 187 s

The source `eu` falls silent. Then `us-3` dies, while the other hosts of the source `us` go on.

`tidemark hosts` lists `us-3` as `dead`. `HostDown` does not page: one run waited 15 minutes. `TidemarkSourceSilent` fires for `eu`, with or without that death, and names nothing in `us`.

So whoever is working on `eu`, or has silenced its notice, hears of no dead host anywhere.

## The cause

Sure. The rule ends in `unless ... last_over_time(tidemark_tenant_host_retired_timestamp_seconds[25h])`. A host that was never retired has no such series.

For `outputWatermarks.of` (`internal/rules/influence.go`) that is "an absence that no series vouches for", which a silent source might yet fill. So each of the rule's alerts waits at `strangers.ofAny`, though Tidemark writes that mark itself.

## The same mistake elsewhere

By reading: any `unless on (instance) maintenance` waits likewise, though `instance` is known to be another sender's. `HostDown` is not resolved by a retirement during the hold either.

Let a host's series in any selector of the rule vouch for that host in the others. And never await senders for series that only Tidemark writes.

## The fix

A series that vouches for a host does so in every selector of the same metric, or of the other side of an `or`, that is matched by that host. A first fix let any metric vouch, and `TestOnlyAnotherSendersHostIsAbsentDuringAHold` then had a false page: one host's metrics may come by different senders. So `unless on (instance) maintenance` still waits, and rightly. No sender is awaited for a metric that only Tidemark writes.

## The test

`TestASilentSourceWithholdsNoAbsenceThatItCouldNotFill`.
