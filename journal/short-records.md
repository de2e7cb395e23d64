# What may a recording rule write while a gap that it read is unconfirmed?

Date: 2027-01-10. Status: current, but recorders now wait for a young gap, and the audit runs only [where a late write has reached](late-samples.md).

**Problem.** [Confirmation](confirmation.md) keeps an alert from changing for a young gap. But a recorder goes on meanwhile, and the first value for a time stays. So its records are *short* once the gap is filled.
An alert knew that only if it had met the gap itself, and kept it in memory. That broke three times: for a new leader ([U901](bugs/u901-a-new-leader-paged-for-the-records-of-a-gap.md)), for a slow reader of a range ([U902](bugs/u902-a-range-of-records-pages-for-a-filled-gap.md)) and for an offset ([U513](bugs/u513-records-of-a-filled-gap-page-later.md)). That design is at 9ed40367.

**Invariant.** A recorder writes what the points that have come give, at once. A short record starts and ends no alert.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The recorder waits, as an alert does | The only one that makes the records right. But it must ask for gaps in every window, which takes twice as long as the rule itself (3.4 ms against 1.6 for 1,000 series). And wherever pods end without stale markers, every total and all alerts on it would be 90 s late for good |
| It evaluates each window again after 105 s, and logs the short ones | Twice the cost in health, a new format, and the note must follow the metric through moves and edits, as [the gaps of version 8](the-gaps-of-version-8.md) had to |
| Each change of an alert is judged by the recorders' expressions | The expression is only nearly the record: sums of deltas, seams, a group's limit and host tags all differ. In health that would lose pages |
| **Each change first audits the records, and goes by the expressions only if some are short** | Kept |

The records are their own evidence, so nothing is remembered. The audit evaluates the recorder as its group does, over the windows that the alert reads, and compares that with what is stored.
A rule whose alerts stay as they are costs nothing more. A change costs two queries for each recorded metric that it reads, and one more if a record is short.

## Making a range again

A subquery's steps are multiples of their length, and a group's windows are not. U901's page took that for a reason to approximate. Our first idea, a subquery of 1 ms inside the other, would have Prometheus's engine evaluate every millisecond of the range.
So the recorder's selectors get an offset from each step back to its window, and the subquery the opposite one. That is exact, also for recorders that read recorders of another interval.

Records may outlast their points, by a retention rule or a deletion, and then seem too large. With an offset of over an hour, a recorder therefore takes their place only if lacking points would bring the change about. Fewer points can then never undo it.

## The oracle

`TestFailuresThatNothingSeesStartAndEndNoAlert` hides points for less than the confirmation, moves leaders, and requires the pages of a run with nothing hidden. It now also has ranges, offsets, a subquery, a reader slower than the gap, a chain of recorders, a record that only the gap gives, `time()`, and a reader before its recorder. It holds for 48 seeds.

That last reader failed in 6 of the first 24. It should see the window before, but a window that is tried again may find that the recorder has written. The audit now covers both.

## What it does not cover

- The records stay short, and a panel shows them.
- They may keep an alert firing, or hide a breach. No alert changes then, so nothing asks.
- A range of over an hour, but for `min_over_time` and `max_over_time` of up to 3,000 windows. A selector with `@` or without a metric name.
- Records from before their group's last edit, skip or restore. A recorder with an interval of over five minutes, or one that reads itself, `ALERTS` or ahead.
- A query that is over a limit goes by the records.
