# T141: `rules replay --record` reported points as added that the tenant's `keep` rule had thrown away

Area: Storage, backups and imports

## How it showed

An outside test of a team's everyday commands kept only `http_.*|up` by `metric_relabel_configs`, and filled in `slo:errors`. The command printed 356 points as added and exited with 0. None was stored, though the live rule's were.

## The cause

Two rules were broken. *A command counts what was stored, and not what it sent:* a dropped series gets 2xx, and the answer did not say that anything was dropped.
*A tool behaves as the node does:* the replay wrote as a sender, and so met the drop rules, `rejected_metrics`, `max_series_per_metric`, the limits on labels and the renaming of the replica label. A live rule meets none of them.

## The fix

The answer to a backfill counts the points that were stored and dropped. `client.Cluster.Backfill` turns that into a `Receipt`, and it is now the only way in which replay, import and restore write and count points.

A replay marks its writes with `X-Tidemark-Rule-Output`. The intake then goes by `Tenant.ForRuleOutput`. The mark counts only with the `rules` scope, whose holder could record the same series by a rule. Without it the replay names the dropped points and exits with 3.

## What else was considered

To refuse the mark without that scope would have broken every replay with a token for reading and writing, which the manual allowed. To honour it for any sender would have let an agent's token pass the limits on labels.
The ruler's own `Writer.Write` takes no part in the admission of requests, so a month of history would have competed with live points.

## What it cost

Two headers on the answer to a backfill. A node of 0.3.0 sends neither, so through such a node drops still go uncounted.

## The tests

`TestAReplayRecordsWhatALiveRuleWouldWhateverTheTenantKeepsFromSenders` has a tenant for each of the six settings, and `TestOnlyWhoMayWriteRulesRecordsPastTheDropRules` has both kinds of token. Both fail with the program of 1a1dfa2e.
