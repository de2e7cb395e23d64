# T200: a deletion of one half of a pair changed its meaning when it was purged

Area: Storage, backups and imports

## How it showed

An outside test of answers deleted the last 80 points of half a. With `x{__replica__="a"}` they were gone, and came back seconds later. With `x{__replica__!="b"}` they were gone, and seconds later so were those of half b, for good. Both calls had got 204.

## The cause

The intake stores the replica label under a name of its own. A read of halves matched tombstones against the labels that it shows, and the purge against those that are stored. Four more paths each had a meaning of their own: a query ignored a matcher that accepts a missing label, so a token for `{__replica__!="b"}` read half b, and rules, listings and [retention rules](t163-a-retention-rule-for-one-half.md) knew no halves at all.

The broken rule: a matcher judges a series by the labels that its sender gave it, on every path.

## The fix

- `shard.bindSelector` is the one translation from a tenant's selector to stored labels. Queries, rules, listings, filters, tokens and deletions all go through it. Drop rules had that meaning already.
- Tombstones are matched only against stored labels.
- A deletion carries the replica label under which it was made, so a later change of the setting cannot change what it takes. That field is new in cluster version 10. Before that version, a deletion that picks halves gets 400, since older nodes would hide both halves or neither.
- A tombstone of the last release has no such field. It is read, purged and restored by the tenant's present label, so an upgrade between the call and the purge saves the spared half. What that release has already purged or forgotten is gone.

| Option | Why not |
|---|---|
| Refuse the label in deletions, retention rules and rules | Deleting what one bad server sent, and alerting on one dead server, are both things that a pair's owner needs. |
| Log the translated selectors | It needs no new field, but a tombstone would not show whether it has been translated, and a recovery would print selectors that nobody wrote. |
| Translate old tombstones as a shard is opened | This was written first. But heads in the bucket and backups are decoded where there is no catalog. |

## What it costs

`x{__replica__=""}` used to give whole pairs, and now gives only what was sent without the label. `x{__replica__!="b"}` no longer falls back on half b. A list of labels whose selector names the replica label reads each series' labels. The halves share their exemplars, so a deletion that picks halves leaves those.

## The tests

`TestASelectorMeansOneThingOnEveryPath` gives seeded selectors to a real node as a query, a filter, a token, three listings, a rule, a deletion, a retention rule and drop rules, and compares each with plain matching of the sent labels, also after a restart. `TestADeletionTakesTheSameHalvesBeforeAndAfterItsPurge` does so for a shard, with sealed points and with tombstones of both versions.
