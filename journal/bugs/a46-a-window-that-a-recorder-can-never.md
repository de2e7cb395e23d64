# A46: a window that a recorder can never finish holds its readers

Area: Rules and the pager

**This bug is open.**

## Known issue

A window that a recorder can never finish holds its readers until a person acts. A selector without a metric name is held by any recorder that owes. `rules list` hides a deleted group that owes. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: A notice comes. Fixable in part.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
