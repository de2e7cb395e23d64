# L85: an old acceptance hid a restored loss

Area: Joining, replacing and recovering

It was found by attacking the fix of [L75](l75-a-backup-drops-the-mark.md), and was never released.

## How it showed

A tenant with an unaccepted loss is restored into a cluster that has accepted later losses of its own. A node whose catalog had missed the restore's last change then called its first answer complete.

## The cause

That change sets `restored_loss_at` and lowers the tenant's `loss_accepted_until`. The query learned from its probe that the catalog was behind, and caught up. It then took the loss from the new settings, and the acceptance from those that it had begun with.

## The fix

Both the settings that a query began with and the present ones must accept a loss.

## The tests

`TestANodeThatMissedARestoredLossMarksItsFirstAnswer` in `query` fails without the fix. It also has the node that is behind in a cluster that has accepted nothing, which was right before.

## What it cost

Nothing.

## How it was attacked

A second reader took the fix out, and the test failed. With it, the test passed 50 times on crowded cores. By reading, the fix can only add a mark, and only to a query during which an acceptance is taken back. Rules never reach it. Nothing was found.
