# A63: the UI can save a rule twice

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

The UI saves a rule twice if its answer was lost and its group changed. The import of dashboards may drop fields unlisted. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
