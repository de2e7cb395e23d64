# P10: a silence or an alert was acknowledged for a deleted pager, and dropped

Area: Old copies of the catalog, and late calls

## How it showed

A pager was deleted and made again. Nodes whose catalog was seconds behind answered 200 to silences and alerts, none of which was ever listed.

## The cause

The change had the old pager's epoch. The log ignored it and reported success, or stored it for the runner to forget a moment later.

## The fix

An ignored change now says so, and the node catches up and sends it for the new pager, or answers 503. The leader also refuses a change that its own catalog shows to be for a deleted pager.

That is not enough if the leader is behind as well, and silences must work without the catalog. So deleting a pager is not done until a fence for its epoch is in the partition's log.

## The tests

`TestWhatIsAcknowledgedAfterAPagerWasMadeAgainIsKept` has a node that is behind for certain, where the first story relied on a pause. `TestADeletedPagerTakesNothingOnTheSmallerSideOfASplit` has the leader behind too. Each failed with the binary of 18c2b0d, and passes now. `TestAChangeForADeletedPagerIsRefusedAloud` tries the state and its snapshot. The second checker's story `stale-pager`, which first showed it, held when we ran it once more.

## What it cost

Deleting a pager needs a majority of its partition, and gets 503 without one. The fence needs cluster version 3, and stays until the tenant is deleted.

## What failed first

Nothing: the first version passed.

## How it was attacked

The split was our attack on the fix that had been suggested, which compared only the leader's catalog. If a deletion gets 503 and is not repeated, there is no fence, and both sides of such a split are on their own again.

A second reader made and deleted a pager nine times on three real nodes, each step at another node, and restarted them all halfway. Each silence was listed, and none of an earlier pager. The deletion that gets 503 was not tried.
