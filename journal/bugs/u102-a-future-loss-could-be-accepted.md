# U102: a loss_accepted_until in the future hid every later loss

Area: Joining, replacing and recovering

## How it showed

At 9bd76629 the setting took the year 2100 with 200. No later recovery would have marked an answer.

## The cause

The setting was checked only for being in seconds.

## What fixed it

It gets 400 if it is over two seconds ahead, unless a loss that is known is dated so late by a wrong clock. Finalizing the upgrade lowers a stored one to the present, and a restore lowers one to the time of its backup. `TestALossThatHasYetToHappenCannotBeAccepted` shows the refusal.
