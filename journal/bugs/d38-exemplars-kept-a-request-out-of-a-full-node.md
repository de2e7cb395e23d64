# D38: the memory for its exemplars kept a request out of a full node

Area: Storage, backups and imports

## How it showed

We found it by attacking the fix of [D35](d35-waiting-exemplars-took-uncounted-memory.md), in the intake's simulated cluster. A node of 128 MiB had no memory free. Before that fix it took a request of 1,500 known series with an exemplar each. After it, one of 1,000 got 503 though no other write was under way, and would have for as long as the node stayed full. No release had this.

## The cause

The reservation for the exemplars' messages was cut down to a tenant's largest possible share. A full node's share is a sixteenth of that. And a request that is cut down to all of a share fits only while no other tenant holds a byte.

## The fix

The messages count for no more than half of what the request leaves of a share, in the pool as large as it is just then. A request that is counted short thus holds at least half a share, so only a few are under way at once.

## The tests

`TestTheMessagesOfExemplarsKeepNoRequestOutOfAFullNode` in `intake` failed before the fix, and passes. In the first case 1,500 series are taken again, and 2,000 are refused as they were before D35. D35's own test and the three floods of exemplars still pass.

## What it cost

Each of those few requests may hold up to 3 MiB that is not counted.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix and saw its test fail. They ran the package under the race detector, and otherwise only read the change. They found nothing.
