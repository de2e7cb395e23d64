# U113: a recovery stayed open unseen

Area: Joining, replacing and recovering

## How it showed

`tidemark status` said nothing of an open recovery. And accepting the loss for `_default` exited with 0, though a tenant that had accepted an earlier loss by itself stayed open. The 409 of a deletion asks for just such a value.

## The cause

A tenant's own `loss_accepted_until` hides that of `_default`, like any setting.

## What fixed it

`status` names the tenants, and the acceptance names those that it has not reached and exits with 3. To raise their values would be a guess: one may be there to keep a tenant's points from `--discard`. `TestARecoveryThatStaysOpenForATenantIsNamed` plays it.
