# E528: a new node must get the whole catalog in one call

Area: Tenants, strangers and overload

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G18
- **Source:** `journal/rules-on-the-shelf.md`; `snapshotTimeout` in `internal/cluster/catalog/follow.go`, `joinTimeout` in `internal/cluster/bootstrap`

## The fix

The deadline of a call that brings a whole catalog begins at 30 s, and doubles whenever it runs out, up to 64 minutes. That holds for joining, for an inquiry and for a copy that is far behind. A source that falls silent is given up at once.

A second cause turned up on the way. A `Sync` fetched the catalog within its own 8 s, and held the only place for a fetch meanwhile. So with a busy caller, even a catalog that took 20 s never came. The fetch now outlasts its caller.

| Option | Why not |
|---|---|
| Send it in pieces | The sender must keep one encoding for each caller, or each piece is of another version. It needs a new protocol beside the old one, and encoding still has to fit one deadline |
| One long deadline | A peer whose disk hangs would hold the node for an hour |
| A deadline on silence of the connection | Encoding is silent, and other traffic on the connection is not |

## The test

`TestACopyGetsTheWholeCatalogHoweverLongThatTakes` in `catalog`, and `TestANodeJoinsHoweverLongTheCatalogTakesToCome` in `bootstrap`. Both run on fake time. No slow link was tried on real nodes.

## What it costs

The tries that run out take at most twice as long as the one that succeeds. No format changes.

## A fault of the first fix

Every fetch outlasted its caller at first, also the one by which a change of settings is pushed to a partition's nodes. `TestARevokedTokenSeesNoFiguresOfALaterTenant` needs a node that stays behind, and then failed in 8 runs of 12. Only the fetch from the catalog's replicas now outlasts its caller, and 8 of 8 pass. The test is unchanged.
