# W8: no new alert paged on a node that was short of memory

Area: Rules and the pager

## How it showed

On a node over 90% of `--memory`, a page came a minute late, when memory happened to dip. The tenant's own points were on time.

## The cause

A new alert needs new `ALERTS` series. They were refused for memory, and only a refusal for `max_series` was forgiven, so the window waited.

## The fix

Series that are refused for memory are left out as they are at `max_series`, and the rule shows that. The exception is a recorded series that a rule reads. Leaving that out would lose a page for good, where waiting only delays it.

## The tests

`TestARulesNewSeriesIsLeftOutWhenMemoryIsShort`, in `internal/intake`, is the case that showed the bug, and failed on the code from before the fix. `TestWhileMemoryIsShortAlertsPageAndRecordedInputsAreWaitedFor`, in `internal/ruler`, covers the exception.

## What it cost

While memory is short, new series of `ALERTS` and of unread recording rules lose their points, where they used to be late. A group that needs a new recorded series for a reader still waits, with its alerts.

## What failed first

The first version left out every series. We went back on that for inputs, on thinking what a short breach would do.

## How it was attacked

A second reader ran the case again, and it passed. On a real node at 90% of its memory, the two new series were left out, and the page came 3 s after the lateness. The program from before the fix also paged in that run, so it shows the new path, and not the bug. A rule that reads the `ALERTS` series that are left out is suspended, which is part of [W22](w22-a-total-with-left-out-series-misses-a-breach.md).
