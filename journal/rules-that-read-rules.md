# Rules that read rules

Date: 2027-01-01. Status: current, but leaving out a recording rule's new series at `max_series` has been replaced by [owing the window](owed-windows.md).

**Problem.** The watermark vouches for what agents send. It says nothing of a recording rule's output, which is written *behind* the watermark, by
another node, perhaps minutes later. During catch-up a reader with few windows overtakes a recorder with many, and sees a gap. We call a group
whose output another reads its *feeder*.

## Options

- **Let rules hold the tenant's watermark.** The recorder itself waits for that watermark, and every unrelated rule would wait too. Not built.
- **Put groups that read each other on one partition.** A group's home would change when another group is edited. Not built.
- **Wait for the feeder's progress.** A window is logged as done only after its output is acknowledged, so a feeder's committed "next window"
  is a watermark for its output. Any replica can tell it, and an old answer only makes the reader wait longer. This is what runs.

Who feeds whom is read off the selectors: by metric name, by matching a regular expression against the recorded names, and for `ALERTS`
by `alertname`. A reader asks its own replica first, and other nodes only if that is not far enough.

## Circles

Two groups may read each other. No search for circles is needed in the ordinary case: a window waits only for *earlier* windows, and time has no
circles. That leaves ties (one chance in 1,000 for two groups with a 1 s interval) and negative offsets. Breaking every tie by group ID was the first idea, and is wrong:
a reader with the lower ID would miss the newest point in every window for good. So the ID decides only when the feeder also depends on the reader.

## A recording rule at `max_series`

A rule's output counts towards its tenant's limit, and unlike an agent, a rule can't be told to come back later. Failing the whole rule would leave a gap in its old series, and a gap pages whoever reads them.
So only the new series are left out, and the rule shows an error (9b29756).

## What the scenarios found

The scheduler's tests run three real schedulers against a simulated log, store and Alertmanager, in virtual time. One of them runs four
groups through 200 s of random elections, restarts, lost acknowledgements and outages, and demands the very pages and points of an undisturbed run.

- **A deposed leader hid a feeder's progress.** The reader stopped asking as soon as a replica that called itself leader had answered. One seed in eight left
  such a leader in place, and the reader waited for ever. A real one steps down within seconds, but the shortcut was unsound: now a majority must answer too, or a quarter of a second pass.
- **A replaced recording rule left a gap.** New rules started at the time of the change, so that none would page for the time before it existed. With the watermark 15 s
  behind, a recording rule whose labels were edited recorded nothing for 15 s, and for longer during a hold. That start now applies to alerting rules only.
- **Two new groups page for their phases.** Load a recorder and `absent(recorded)` together, and the reader's first window may come first. A new reader now passes over the
  windows before its recorder's first. This one was foreseen; taking the guard out fails the `feeders` scenario.

Twelve deliberate breakages (no watermark, incomplete answers accepted, no feeders, no compare-and-set, windows skipped and so on) were tried against the tests.
Eleven were caught. The twelfth, a snapshot that forgets pending alerts, was not, until the `failover` scenario got a restart in the middle of its `for`.
