# E192: what the cut-off old cluster recorded is copied into the new one, which pages for a healthy host

Area: Joining, replacing and recovering

Harm: False pages

Cause: Recovery and standbys

**This bug is open.**

## Known issue

What the cut-off old cluster recorded is copied into the new one, which pages for a healthy host. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: a takeover across a cut, which later heals
- **Promise:** alerts "never fire on data that is merely late" (the brief), and "no alert starts or ends for lack of samples" (docs/regions.md). That page warns only that the *old* cluster can page, and says to silence it.
- **Shown:** 3 of 3 runs. The control, whose alert reads the samples directly, passes.

A rule records `db:missing = absent_over_time(up{job="db"}[15s])`, and an alert reads that. The link is cut, the standby is promoted, the sender moves, and the operator silences the old cluster. The old cluster takes the host for dead, and records `db:missing`.

The link heals, and the gap is filled with those records. Six seconds later the **new** cluster pages `DatabaseDown`. It has every sample of `up`, none over 1,004 ms apart. The old cluster writes no stale marker as it yields, so by the code the alert lasts for the five minutes of lookback.

## The cause

Sure. `peer.fill` (regions/takeover.go) copies all that the old cluster stored since `Copied.AsOf`, with its rules' output. "Each keeps its own" protects only series and times that both have. `noteRecordsOfGap` marks such records for queries, but not for rules (`Background`).

## The same mistake elsewhere

By the code, any record that exists only in trouble, such as `up == 0`, comes over. So does `ALERTS`, which can start an alert, or suppress one through `unless`.

Leave rules' output after the last copied evaluation out of the fill. The new cluster evaluates those times itself.
