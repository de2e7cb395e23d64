# One host that is a minute late changes no page and no record

Date: 2027-01-10. Status: current.

**Problem.** With default settings and no fault of Tidemark's, one host whose samples came 60 s late made a ratio, an average, a quantile and `load > 5` with a `for` page ([E500](bugs/e500-a-late-host-tips-ratios-and-averages.md), [E540](bugs/e540-a-pending-alert-outlasts-a-late-dip.md)).
A breach among those samples never paged ([E501](bugs/e501-a-breach-in-late-samples-never-pages.md)), and a recorded total stayed short ([E502](bugs/e502-short-records-stay-and-are-complete.md)).
[Confirmation](confirmation.md) listed the ways in which a gap can matter, and took all else for safe. Its oracle listed its expressions too, and so missed the same ones.

## What waits

A prototype tried the options on 120 generated histories with 6,114 true spells, in which two of four regular senders were up to 100 s late.

| | False pages | Wrong ends | Lost | Histories with short records |
|---|---|---|---|---|
| f5a61808 | 20 | 121 | 62 | 113 |
| Any gap holds a *change* of an alert | 13 | 111 | 58 | 113 |
| Any gap holds every window with an alert or a record | 0 | 0 | 42 | 0 |

Holding only changes fails because a pending alert stays pending on an outdated value, and fires once the gap is filled. So the third was built: **nothing is recorded, and no alert starts, lasts or ends, in a window that a young gap can reach, unless its breach is final.**

- **Gaps first.** A result counts only if it was read after its gaps. So a window asks for the gaps of all its recorders and standing alerts in one batch, and then reads its results. Only a new alert reads twice. One scan for both was not built: it needs a new request, and a second way until the upgrade is finalized.
- **`max(x) > 0.9` beside a dead host** pages at once. An early pass asks for the series without a gap, by an outlook in which any sender has failed, and pages if those alone breach.
- **A series with one sample** has no step. Waiting for its second from the first window on would delay every job that is scraped each minute and has new pods. So the first window goes by that sample, and an aggregate [borrows the step](bugs/g207-a-new-pods-only-sample-pages-and-is-recorded.md) of the selector's other series.
- **A resharding** makes each old part of a series look silent, which would have held every alert for 90 s. The node with the new part lists its first sample, and the ruler joins the two.
- **Shared deltas** do not wait for ever, as the design had it. They are regular and punctual, and would all have paged 90 s later.

## Look again

The 42 lost spells had no result in their windows, and so no reason to wait. Asking for the gaps of all 400,000 quiet rules would double their cost, and still lose what comes after 105 s.
Instead each partition keeps up to 16 pairs for a tenant: when a write came that the watermark had passed, and its oldest timestamp. A lane evaluates those windows again once no late write has reached them for `confirm_seconds`, and `ALERTS` tells it what has paged.

The oracle found three faults in the first version:

- A spell that was cut off by windows that were not settled got a stale marker in the next window. The first value for a time stays, so the next look could not write that window, and paged again: five times for one spell. A look now writes 1 ms before each window, and its markers 2 ms before. It also waits up to two minutes for all its windows to settle.
- The lane's own stale marker hid a spell of one window in the same way.
- A window that failed in the look was dropped, though the rule was only beginning to fail again. A look now has three tries.

A look runs between two windows of its lane, out of the allowance of early passes, for half an interval at first and 15 s at most. An old window that is too costly does not set its rule aside.

## The audit stayed

The plan was to delete the audit of records, and to hold every alert that reads a marked record. But a mark is of a whole metric. One host that is three minutes late would then have withheld `avg_over_time(rec[1h]) > 5` for every other host, for an hour.
Marks also come two minutes after the samples, and a reader with an offset can page before that. So the audit stays, and runs only in the windows that a late write has reached. That ended [E231](bugs/e231-an-alert-on-records-is-lost-once-their-inputs-expire.md) and [E250](bugs/e250-one-alert-on-records-takes-gigabytes.md), which needed nothing to be late.

## What it costs

On the ruler's fake world, with 12 hosts every 15 s and a group every 30 s: `go test ./internal/ruler -v -run PodsThatEnd`. The delay is from the breach to the page, in the job whose pods end each minute without a stale marker. The other job pages after 27 s, or 147 s with the `for`, in every column.

| Rule | `confirm_seconds=0` | In health | With such pods |
|---|---|---|---|
| `x > 5` | 27 s, 1.0 queries a window | 27 s, 2.1 | 27 s, 2.1 |
| `max by (job) (x) > 5` | 27 s, 1.0 | 27 s, 2.1 | 27 s, 6.8 |
| `avg by (job) (x) > 3` | 27 s, 1.0 | 27 s, 2.1 | 67 s, 5.4 |
| The same, with `for: 2m` | 147 s, 1.0 | 147 s, 2.1 | 187 s, 5.5 |
| `x * 1` recorded, and `r > 5` | 27 s, 2.0 | 27 s, 3.2 | 27 s, 10.1 |
| `avg by (job) (x)` recorded, and `r > 3` | 27 s, 2.0 | 27 s, 3.2 | 67 s, 10.3 |

Those alerts all fire. A rule without a result costs what it did.

**One read for both** is still not built. A benchmark of ten rules like `sum(rate(x[5m]))` on three simulated nodes showed what it would save, in one run on a busy machine:

| Series a rule | Processor ms without gaps | With gaps asked first | With both in one read |
|---|---|---|---|
| 20 | 0.9 | 1.9 | 1.0 |
| 1,000 | 16.9 | 31.2 | 21.4 |

Its series were written as a rule's are, so the check of their timestamps was skipped, and the last two columns are both too low by that. So the query that counts the series is most of the added cost.
But a read with an outlook today loses fused joins, the shortcut of `and`, and the upkeep of kept windows. Those must first be allowed for an outlook that asks only for gaps. Then recorders, and alerts that no label narrows, can take their gaps from their own answer.

**New seeds.** With the fixes of [the look](what-a-look-may-blame.md), 134 new histories that are late within their confirmation had no false page, wrong end, lost breach or wrong record. Of 91 that are later than that, 4 lost a breach ([G400](bugs/g400-a-false-spell-covers-a-late-breach.md)). There was no processor time for 500.

## What is left

- After 105 s a late host still looks dead, and pages ([E511](bugs/e511-a-host-that-is-late-for-longer-than.md)). A gap does not yet age from its series' last late write.
- A breach is not made up for a rule that is edited before its samples come, nor for an alert on records after a gap of over 105 s. [What a look may blame](what-a-look-may-blame.md) has the faults of its first version.
- One gap still delays two kinds of alert about other series, despite [feeds](feeds.md). A point that is much earlier than its step says is not awaited ([G200](bugs/g200-jitter-lets-a-late-sample-page-and-be-misrecorded.md)).
- The audit's own limits: [E518](bugs/e518-a-short-record-can-still-page.md).
