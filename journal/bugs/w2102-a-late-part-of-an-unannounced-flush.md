# W2102: without the catalog, a late part of an unannounced flush doubles a sum

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Series that have ended

**This bug is open.** It is what [W600](w600-a-flush-before-its-announcement.md) has left, and was found by reading.

## Known issue

While the catalog is full or out of reach, or an upgrade is not finalized, a Datadog Agent that flushes new tags in several requests before announcing them can double a sum until its next flush. No test shows it yet.

## The cause

The request with the Agent's own series cannot note the renaming in the catalog, so the requests that come after it do not look for the series that they end.
