# A36: after `recover` an alert pages again, or is never resolved

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

After `recover`, an alert ends and pages again, or restarts its `for`. One that fired at `--reset` is never resolved. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: The resolution is fixable.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
