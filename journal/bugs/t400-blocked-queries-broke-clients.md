# T400: one team's blocked queries made the cluster's backup fail to restore

Area: Storage, backups and imports

## How it showed

In an outside test of the operator's tools, an administrator blocked one query and the team fifty. `restore` and `tenant list` then failed with `give at most 50`.

## The cause

The list in force joins both, and its decoder checked the bound. So clients refused what the node had answered.

## The fix

The bound is checked in `Settings.With`, for the list that somebody sets. No other setting is joined from two.

## What it cost

Nothing. Applying a change gives the same verdicts as before.

## The tests

`TestWhateverSettingsAClusterHasTakenCanBeRestored`. It fails with the program of 1a1dfa2e.
