# T1345: a restore dropped the warning of a retention rule

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. A retention rule had deleted 140 of 199 points. The tenant was restored into a cluster that had it already, so the rule was left out. The answer had 59 points and no warning.

## The cause

The warning comes from the rules in force and the former ones, and a rule that is left out was neither. The former ones themselves came with the fix of A11.

## The fix

*A restored answer warns wherever its source did.* Each of the source's rules that is not in force after the restore, or is longer there, becomes a former rule as of the backup's end.

## What it cost

A field in the manifest. A bucket and an older backup lack it, so the time of the restore counts, and the warning reaches later than it needs to. A cluster that is not finalized keeps no former rules.

## The test

`TestARetentionRuleThatARestoreLeavesOutStillWarns` in `test/cluster`.
