# A point that comes twice is dropped when it is read

Date: 2027-01-01. Status: current, but a second value's silent loss has been replaced by [a 400](second-values.md), and old points are now [compared before the log](comparing-before-the-log.md).

**Problem.** Repeats are ordinary here. A sender resends a whole request after [a 503](refusing.md), and an intake resends to a leader whenever it is in doubt. Points also come in any order, from as far back as
the retention. Yet a query must see each point once, and every replica must choose the same value if two differ.

This was settled before the store was written, so the first two ways were neither built nor measured.

- **Refuse what is not newer than the series' last point.** That is cheap, but backlogs and retries arrive out of order, so it would lose real points.
- **Look for the first copy when appending.** It may be in a file. Applying a log entry would then wait for the disk, and could fail after the entry had been acknowledged.
- **Append blindly, and settle it later.** This is what runs.

Memory and files both keep points in the order of the log. When two with one timestamp meet, in a read or in a merge of files, the earlier in the log wins. So applying an entry never reads the disk and cannot fail,
and replicas agree although each writes and merges its files at moments of its own.

The first value wins, and not the last, so a point that a rule has seen never changes.

**What it costs.** A read must check that a series' points are in order, and sort those that are not. Disorder is nearly always a few points at the end, so only that tail is sorted. Until a merge, a repeat
can take space and count twice in a tenant's usage. Only files that are neighbours in the log's order may be merged. And a wrong value cannot be corrected by sending another.

**What it needs.** Both copies must reach the same partition. That is why a point's route depends on its timestamp and never on when it is sent, which is the whole difficulty of [widening a tenant](widening.md).

**What it gives.** Nothing on the write path has to remember what it has sent, and [a restore](backups.md) that was interrupted is simply run again.
