# E193: after some 70 deletions during one cut, the standby never catches up

Area: Joining, replacing and recovering

Harm: Crashes and hangs

Cause: Recovery and standbys

**This bug is open.**

## Known issue

After some 70 deletions during one cut, the standby never catches up. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang
- **Takes:** an ordinary fault: a cut, while a team deletes series one request at a time
- **Promise:** "After a cut of any length, or a failure on either side, the standby catches up by itself" (docs/regions.md). Its limits allow for 256 deletions in one cut.
- **Shown:** 3 of 3 runs, with 80, 80 and 150 deletions. The longest was watched for 15 minutes. The control, with 40, passes.

During a cut, 80 deletions of one user's series each get 204. The link heals. The standby carries out 66 of them, and then fails with "the tenant's earlier deletions are still being carried out". It does so in every later round. After 15 minutes *as of* had not moved, and 14 deleted series were still served.

Answers are marked or warned. But a takeover then brings the deleted series back, and has a gap from the cut on. By the code, each attempt also keeps the share's other tenants waiting for about 40 s.

## The cause

Sure. `share.repeat` (regions/documents.go) repeats all the lacking deletions in one loop, and calls `setRepeated` only at its end. A shard takes 64 unpurged tombstones (`maxUnpurged`), and the next times out. The following round starts from the first deletion again, under new IDs, and uses up the same room.

## The same mistake elsewhere

By the code, `CheckDeletionRoom` stops the loop in the same way while a node of the standby is down, and so does any passing error. `join` also forgets the partitions that it has copied if one fails.

Record progress after each deletion and its copy, or merge the lacking selectors into few deletions.
