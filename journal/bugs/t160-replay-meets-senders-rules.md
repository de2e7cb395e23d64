# T160: a replay's output met the rules that are meant for senders

Area: Storage, backups and imports

## How it showed

An outside review of the design filled in `job:load:sum` for a tenant that keeps only `node_.*`. The command reported 40 points as added, and a query found none.

## The cause

It is [T141](t141-replay-counts-dropped-points.md), found a second time. This review added the limits on labels and the replica label to the list of what a live rule's output does not meet.

## The fix

See T141. The replica label is switched off in the decoder's rules, and not in the copy of the tenant, because each batch is stamped with that setting and its leader compares it.

## What it cost

Nothing beyond T141.

## The tests

`TestAReplayRecordsWhatALiveRuleWouldWhateverTheTenantKeepsFromSenders`.
