# E200: a standby that is cut off expires samples by a retention that has been raised, and never copies them again

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data, and a wrong answer
- **Takes:** a rare combination: `retention_days` is raised during a cut, and a block expires before the link is back
- **Promise:** "The standby has every sample that the first cluster had acknowledged at the time *as of*", and "After a cut of any length ... the standby catches up by itself" (docs/regions.md, F1).

The script uses a retention of a minute and `--block-duration 10s`. The link is cut, and the retention is raised to 30 days at the first cluster, which then keeps everything. The standby goes on dropping blocks by the old retention.

The link heals, and the standby catches up. It has 65 of the first cluster's 81 samples. Its answer is `complete`, with no warning, and `status` shows no problem. A promotion would lose those samples.

With real settings, the loss is whatever passed the old retention during the cut, or during a `follow --stop`.

## The cause

As the code was at f5a61808:

A standby drops expired blocks by its own catalog, which only confirms the copy. Catching up asks only for what was *written* since *as of* (`wanted.Since`). `mirrorProfile` notices no raise, and takes the first cluster's `FormerRules` in place of its own, so nothing warns.

## The fix

A standby's shards drop nothing while the copy is over ten seconds behind, and otherwise keep points for a minute longer than the retention. So a raise always comes in time. Answers hide expired points as before.

## The tests

`TestACopyExpiresNoPointThatARaisedRetentionMayKeep`.
