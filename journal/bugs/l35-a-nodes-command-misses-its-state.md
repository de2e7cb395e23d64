# L35: a node that was started by its command in `cluster.json` missed its peers file

Area: Joining, replacing and recovering

## How it showed

`tidemark cluster --nodes 1` ran, and a second node joined. Both were killed, and the first was started by its command in `cluster.json` with an empty disk. It founded another cluster and was ready, which is [L12](l12-a-node-that-began-alone.md) again.

## The cause

`tidemark cluster` gave its nodes a folder for state of their own through `XDG_STATE_HOME`, which is no part of the command. Whoever ran that got the user's folder, with neither the peers file nor the progress file of [L19](l19-volume-saved-as-a-node-left.md). The tests restart nodes through the same code that first started them, so they never saw it.

## The fix

`tidemark cluster` leaves the environment alone. The tests and the lab, which restart their nodes themselves, still keep the files in their own folder.

## The tests

`TestANodeThatIsStartedByItsCommandRemembersItsPeers` in `test/cluster` was seen to fail without the fix, and passes. The first case was run again, and the node waits.

## What it cost

`tidemark cluster` leaves two small files for each node in the user's folder for state, as `tidemark serve` does.

## What failed first

Nothing was built before this. A flag would have made the command useless with the last release's program, which a rollback needs.

## How it was attacked

A second reader ran `tidemark cluster` seven times over one folder for state: afresh, again, with its nodes' folders deleted, shrunk to one node, grown again, with everything deleted, and with only the first node wiped. It was ready each time, and the wiped node rejoined.
Each new cluster draws new peer ports, so it leaves new files behind, and nothing deletes the old ones.
