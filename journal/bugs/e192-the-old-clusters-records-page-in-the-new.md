# E192: what the cut-off old cluster recorded is copied into the new one, which pages for a healthy host

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: a takeover across a cut, which later heals
- **Promise:** alerts "never fire on data that is merely late" (the brief), and "no alert starts or ends for lack of samples" (docs/regions.md). That page warns only that the *old* cluster can page, and says to silence it.

A rule records `db:missing = absent_over_time(up{job="db"}[15s])`, and an alert reads that. The link is cut, the standby is promoted, the sender moves, and the operator silences the old cluster. The old cluster takes the host for dead, and records `db:missing`.

The link heals, and the gap is filled with those records. Six seconds later the **new** cluster pages `DatabaseDown`. It has every sample of `up`, none over 1,004 ms apart. The old cluster writes no stale marker as it yields, so by the code the alert lasts for the five minutes of lookback.

## The cause

As the code was at f5a61808:

`peer.fill` (regions/takeover.go) copies all that the old cluster stored since `Copied.AsOf`, with its rules' output. "Each keeps its own" protects only series and times that both have. `noteRecordsOfGap` marks such records for queries, but not for rules (`Background`).

## The fix

The fill leaves out the points that have the name of a record of the promoted tenant's, lie after the copied watermark, and fall on one of that group's windows. The name alone would not do, since a sender may use it too. Those from before the promotion are [mostly kept](g241-a-fill-leaves-out-right-records.md).

## The tests

`TestTheGapIsNotFilledWithWhatTheOldClustersRulesMadeOfIt`.
