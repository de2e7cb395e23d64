# L51: a partition that grew from one replica was listed with three while it still needed the first

Area: Joining, replacing and recovering

## How it showed

It was found by attacking the fix of [L49](l49-a-replacement-is-listed-too-early.md). A single voter grew to three, and failed as soon as it listed all three. At 6 of 120 moments the other two had no leader until it returned.

## The cause

One voter grows to three in two changes, and between them every majority must include the first voter. L49 held the newcomers back only until the first change was known. `/admin/nodes` knew better, but `/admin/partitions` did not.

## The fix

Every replica reports the newcomers as `Unannounced` during the joint membership, and the leader goes on doing so until its end is known.

## The tests

`TestNewcomersThatTheirFounderListsCanStandInForIt` in `internal/multiraft` was seen to fail without the fix, and passes.

## What it cost

The newcomers are listed one change of members later.

## What failed first

Nothing.

## How it was attacked

A second reader undid each half of the fix, and saw its test fail both times. By reading, a backup during the joint membership asked only the founder, and since [L66](l66-a-backup-finds-no-replica.md) it asks the newcomers too.
