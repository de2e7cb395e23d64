# T163: a retention rule for one half of a pair deleted both, or neither

Area: Storage, backups and imports

## How it showed

An outside review of the design kept half b for only an hour. The rule `node_load{__replica__="b"}` deleted nothing. `node_load{__replica__!="a"}` deleted the old points of both halves for good.

## The cause

A rule is due when a listing finds points that are too old, and listings knew no halves. So the first rule was never due. The second was, and its deletion was purged by stored labels, which lack the label's name.

The broken rule is that of [T200](t200-a-deletion-of-one-half-changes-its-meaning.md): a selector means one thing on every path.

## The fix

T200's fix mends both the listing and the deletion, and the code of retention rules has not changed. Rules that the last release stored need no conversion. One like the first begins to delete what it names once the upgrade is finalized, and until then both wait.

One way to lose the spared half was left. After a change of `ha_replica_label` no half has the old label, so `__replica__!="a"` would match them all. The catalog now refuses that change, on the tenant or on the defaults, unless the rule changes with it.

## The tests

`TestASelectorMeansOneThingOnEveryPath` and `TestTheReplicaLabelCannotChangeUnderARetentionRuleThatSparesAHalf`.
