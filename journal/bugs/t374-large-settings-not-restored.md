# T374: a tenant whose settings had over 64 KiB together could not be restored

Area: Storage, backups and imports

## How it showed

An outside test of limits set 61 kB of blocked queries, and then 6 kB of drop rules. The restore left out all of that tenant.

## The cause

*Whatever a cluster took, its tools can carry.* Each request is bounded, and the settings together are not. The restore sent them in one request, and gave the tenant up when that was refused.

## The fix

A restore's request for settings may have 8 MiB. If it is refused all the same, the settings are sent one at a time, each refused one is named, and the points are loaded.

## What else was considered

Sending them one at a time is not enough: JSON writes `>` in six bytes, so one setting can outgrow the request that set it.

## What it cost

Nothing.

## The tests

`TestWhateverSettingsAClusterHasTakenCanBeRestored`. It fails with the program of 1a1dfa2e.
