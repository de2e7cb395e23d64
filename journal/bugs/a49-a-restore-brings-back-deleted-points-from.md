# A49: a restore brings back deleted points from blocks that were set aside

Area: Storage, backups and imports

Harm: Wrong answers

**This bug is open.**

## Known issue

A restore brings back deleted points from blocks that were set aside. A lost head and a late write make a healthy partition set blocks aside, and those are never deleted.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: apply the bucket's deletions in a restore.

## The test

`TestARestoreFromTheBucketBringsNoDeletedPointOfABlockThatWasSetAside` in `test/cluster` shows it, with a reset as the reason for setting blocks aside. No fix has been tried.
