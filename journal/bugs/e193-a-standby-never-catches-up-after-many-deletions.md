# E193: after some 70 deletions during one cut, the standby never catches up

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang
- **Takes:** an ordinary fault: a cut, while a team deletes series one request at a time
- **Promise:** "After a cut of any length, or a failure on either side, the standby catches up by itself" (docs/regions.md). Its limits allow for 256 deletions in one cut.

During a cut, 80 deletions of one user's series each get 204. The link heals. The standby carries out 66 of them, and then fails with "the tenant's earlier deletions are still being carried out". It does so in every later round. After 15 minutes *as of* had not moved, and 14 deleted series were still served.

Answers are marked or warned. But a takeover then brings the deleted series back, and has a gap from the cut on. By the code, each attempt also keeps the share's other tenants waiting for about 40 s.

## The cause

As the code was at f5a61808:

`share.repeat` (regions/documents.go) repeats all the lacking deletions in one loop, and calls `setRepeated` only at its end. A shard takes 64 unpurged tombstones (`maxUnpurged`), and the next times out. The following round starts from the first deletion again, under new IDs, and uses up the same room.

## The fix

The standby records each deletion once it has repeated it, and repeats them beside the rounds. See [Copying beside the rounds](../copying-beside-the-rounds.md).

## The tests

`TestAStandbyCatchesUpWithManyDeletions`.
