# E203: a standby passes its `--memory` while it copies history

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (a node with a hard limit would be killed, and begin the copy again)
- **Takes:** plain use, on small nodes
- **Promise:** `--memory` is "The most memory to use" (docs/reference.md). "No tenant can take a node over its `--memory`" (L6).

Two single nodes have `--memory 256MiB`. The first takes 32 million samples of 16 tenants within it. `follow` then takes the standby to between 311 and 348 MiB of anonymous memory. It was not run under a hard limit.

The excess does not depend on `--memory`, so it matters for small nodes, and for full ones. A45 does not list it.

## The cause

As the code was at f5a61808:

Nothing in package `regions` charges the standby's budget. One node can run eight shares, each with `copiesAtOnce` pages of 4 MiB. `decodePage` makes several times that of each, and `Writer.Copy` encodes it again, past the intake's admission. A first cluster of one node allows only 16 readings, so a larger one allows twice as many at once.

## The fix

The standby says how large a page it has room for, and takes six times a page's size from the node's budget for writes before it decodes it. See [Copying beside the rounds](../copying-beside-the-rounds.md).

## The tests

`TestATenantThatDoesNotFitHoldsUpNoOtherAtAStandby` copies in many pages. No test in CI measures the process's memory.
