# U112: a value that differed kept a recovery open

Area: Joining, replacing and recovering

## How it showed

An alert ended and began again in the lost time. The survivor wrote `ALERTS_FOR_STATE` without that, so each restore exited with 3, and each acceptance got 409 and asked for a restore. Only `--discard` went on, which also gives up whatever is really missing.

## The cause

A restore noted a tenant as restored only if every point was stored.

## What fixed it

The answer to a backfill counts the points that met another value, and those count as loaded, since no restore can replace them. `TestAValueThatDiffersKeepsNoRecoveryOpen` plays it.
