# L7: starting a copy of a cluster made the original lose acknowledged writes

Area: Joining, replacing and recovering

## How it showed

Copies of three data folders were started at other addresses, with the same secret. The original believed that its members had moved, and sent the copies writes and log entries. It ended with 12,746 of 16,000 points.

## The cause

A caller's own word for its new address was enough.

## The fix

A caller at a new address is refused while its ID still answers at the known one, and gives that as its own. A node that starts at a new address asks its old one in the same way, and exits if it finds itself there. The error says to give a copy another `--cluster-secret`.

## The tests

`TestACopyOfAClusterTakesNoWritesOfTheOriginal` is the case that first showed it. It was seen to fail on 18c2b0d, and passes. `TestAllNodesReturnAtNewAddresses` still passes.

## What it cost

A node that has moved away from an address which drops packets is heard up to 2 s later.

## What failed first

By reading, the peers' check is not enough alone: a copy that keeps running is believed as soon as its original restarts. That is why the copy exits.

## How it was attacked

A copy that starts while its original is down is still taken for that node having moved, which it cannot be told from. Its disk is then checked for being old, as any is.

A second reader reran the first case, and then started the copy 300 ms before the original, which did no harm. At the same moment it still lost writes, which is [L22](l22-a-refused-copy-runs-on.md).
