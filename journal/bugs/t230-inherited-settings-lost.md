# T230: restoring one tenant dropped the settings that it had from `_default`

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools set `ha_replica_label` on `_default`, and moved one tenant to a new cluster. Its pair then counted three times, and a rule on the sum paged.

## The cause

*A restored tenant behaves as before.* The restore sent the tenant's own settings, and the inherited values of only four.

## The fix

`pinInherited` compares every inherited setting with the target's defaults, and gives the tenant each that differs as its own. A limit that the team has lowered is pinned at the operator's value. In the cluster that it came from, only the settings that name series are pinned, so that a tenant follows the later defaults there.

## What else was considered

To name the differences and exit with 3 would leave the senders writing under wrong names meanwhile.

## What it cost

A moved tenant does not follow the new cluster's defaults where they differed. A backup of one tenant still lacks the default `alertmanager_urls`, which are the operator's.

## The tests

`TestARestoredTenantHasEverySettingThatItInherited`, which also fails when somebody adds a setting that it does not cover. It fails with the program of 1a1dfa2e.
