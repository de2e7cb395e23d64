# P35: the story `grow` took a node for cut off that still had a relay

Area: Checking the fixes

This was a bug of the second checker, and not of the server.

## How it showed

`grow --new-machines --seconds 60 --faults wipe` with seed 540023 failed [promise G9](../../test/promises/PROMISES.md): a node was still ready 15 s after it had been isolated.

## The cause

`isolate` cut a node off from those in the story's list, and `grow` takes a node off that list before it has it removed. So the link to that one stayed open.
The isolated node's log names it as the relay to its three other peers, and the record has it acknowledging writes and giving complete answers for 8.7 s, until the removed node had gone.

From then on it was cut off, and it acknowledged no write until the links were mended. The claim came 6.3 s later. An intake fails `/-/ready` at its first heartbeat after 6 s unheard, and this one logged that 0.6 s after the claim.

## The fix

A node is cut off from every node that its cluster has ever had. The claim and its time are the same.

## The tests

The same seed and flags drew the same faults, and all promises held. The isolated node used no relay, and was not ready after 15 s. The second checker is not part of CI.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader read the change and [agrees](../changed-fault-tests.md#an-isolated-node-and-one-that-is-being-removed): it only cuts more links. That reader neither played the story nor saw the run's logs.
