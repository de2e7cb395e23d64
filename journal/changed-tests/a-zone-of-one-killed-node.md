# A zone whose only node is killed

`TestHostsThatWereLostWithAZonePageOnceItIsDeclaredDead` killed one of three nodes in three zones, as that zone's host fell silent, and demanded a notice in place of the page. It failed on 3c495e61: the host, which really was dead, paged itself.

That is [the new rule](../finishing-the-wait-by-sources.md#how-it-was-attacked). A killed node's machine answers, so its zone is within reach, and after the loss of one node every true alert must page itself. The test demanded a notice that was allowed, but never promised.

Two tests replace it, with the same load, times and assertions. One kills both nodes of a zone, of six. The other pauses the only node of a zone, of three. A third keeps the old history, and demands the page and no notice.

Second reading: agreed. The old test's host really was dead, so it failed an outcome that the targets for a node and for a zone both accept. The replacements are as strict where late still cannot be told from dead. The reader asked for the third test, and for the rule's price to be stated in the guarantees.
