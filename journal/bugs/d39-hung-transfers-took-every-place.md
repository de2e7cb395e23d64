# D39: transfers from a node whose reads hung kept a replica from being filled by a healthy one

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [L65](l65-two-hung-reads-stop-all-offers.md), on a simulated clock. Every read of a snapshot hung on a node that was the only source of eight groups, all of which a new node was to get. After 17 minutes the new node was also given a group of a healthy node. It took 14½ minutes to get that, and 1 s with L65's fix undone. No release had this.

## The cause

A node receives eight snapshots at once. Before L65 a source with hung reads soon refused, which freed the places. Now it makes offers, and each receiver waits twice as long as the last time, up to hours.

## The fix

A transfer that has waited 30 s for its source no longer counts against transfers from other sources. It still counts against those from its own, so a node that is only slow is not asked for ever more.

## The tests

`TestTransfersThatHangKeepNoneFromASourceThatWorks` in `internal/multiraft` is the case. It fails without the fix, and passes. It was not run on real processes.

## What it cost

When a hung source comes back, more than eight transfers may be under way for a while. They share the node's limit on bytes per second, and are checked for room on the disk, as before.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw its test fail. They read the code for transfers without bound, and for any that begin while the node stops, and found neither. A replica has one transfer at most, and none begins at a source that has eight. With two sources that hang, they found that the fix was incomplete, which is [D41](d41-one-hung-transfer-shut-out-its-source.md). Nothing was run on real processes.
