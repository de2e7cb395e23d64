# Fine print: runbook

The constants and rare cases behind [the manual's page](../../docs/runbook.md), whose headings these follow.

## TidemarkReplicaHalted

If the log says that **a replica's log has forked**, an old disk has voted, and two sides have each acknowledged writes that the other lacks. The halted replicas keep their side. Choose the node whose side is to stay, stop all, and
[recover](../../docs/backup.md#when-a-majority-is-gone-for-good) it with the other side's nodes as `--lost`. The node with the old disk has put that aside by now, so its former id is among the lost ones whichever side you choose. Start those with empty folders. Their sealed points are [set aside](../../docs/backup.md#samples-that-are-set-aside) in the bucket. Keep their old folders if you want all of that side's points: recovered on a network of their own, they can be backed up, and that backup restored on top.
