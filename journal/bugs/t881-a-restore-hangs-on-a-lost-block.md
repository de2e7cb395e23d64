# T881: a restore over a lost block stalled, and did not say why

Area: Tenants, strangers and overload

## How it showed

An outside test of the fixes to overload and access found it. Shown: 2 of 2 runs on a real process; the control and 1a1dfa2e each passed 1 of 1.

A backup has one point. Its block is lost from the bucket. `tidemark restore` was still running after 90 s, and had printed nothing (its output was a file, not a terminal). I did not wait longer. On 1a1dfa2e, or once the block is given up, it exits 0 within a second.

## The cause

From reading. The point now gets 503 until the block is given up, which is meant. The restore retries that like an overload, though only the operator can end it.

## The fix

*A command does not wait in silence for what only an operator can end.* The leader says when the block that it cannot read is missing or damaged, and not merely out of reach. Backfill then gets 503 `lost_block` at once, after its other batches are stored. `restore` and `import` give each partition 30 s to repair the block from another replica. After that they count such requests as left out, load the rest, name the block and the next step, and exit with 3 (`client/lost_blocks.go`).

A 400 would have needed no change to the tools, but other programs that backfill would drop the points for good. Giving up at the first refusal would fail a restore for a damaged copy that a replica replaces within seconds.

It costs no format. The count of what was left out is of whole requests, so it may be too high.

## The test

`TestARestoreOverALostBlockNamesItAndLoadsTheRest` in `test/cluster`.
