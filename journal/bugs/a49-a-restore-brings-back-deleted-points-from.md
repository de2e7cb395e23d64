# A49: a restore brings back deleted points from blocks that were set aside

Area: Storage, backups and imports

Harm: Wrong answers

**This bug is open.**

## Known issue

A restore brings back deleted points from blocks that were set aside. A lost head and a late write make a healthy partition set blocks aside, and those are never deleted. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: apply the bucket's deletions in a restore.

## What has been tried

Nothing yet. It needs a test that shows it, and then a fix or two histories that leave the same evidence.
