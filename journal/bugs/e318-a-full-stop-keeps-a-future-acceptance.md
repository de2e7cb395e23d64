# E318: a full stop keeps a `loss_accepted_until` in the future, which hides every later loss

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare combination: such a value in a cluster of version 9, an upgrade by a full stop, and a later loss
- **Promise:** "Finalizing lowers a `loss_accepted_until` in the future to the present" (`CHANGELOG.md`, whose list also applies to a full stop). "While a recovery is open, answers are marked" (D20).
- **Shown:** 3 of 3 runs. Control (from 9bd76629, finalized by the command): 0 of 1.
- The script needs a build of 1a1dfa2e in `TIDEMARK_V9_BIN`, and exits with 2 without it.

A cluster of 0.3.0 has a `loss_accepted_until` three years ahead. It is started with this release, and finalizes by itself. The value stays, also after `tidemark upgrade finalize`.

A partition is then reset. `recover` says that answers will be marked. They are not: the tenant's empty answer is complete, with no warning.

## The cause

Sure. `lowerFutureAcceptances` is called only by the handler of `POST /admin/upgrade/finalize` (`internal/api/adminapi/upgrade.go`), and only at the stage `unfinalized`. `finishFullStop` in `internal/server/fullstop.go` proposes `Finalize` directly.

## The same mistake elsewhere

By reading, a future value that a node of the last release takes between the lowering and the end of finalizing stays too.

Fix: store with each acceptance the time at which it was made, and let it cover no later loss. Older ones get the time at which the version rises, in `advanceVersion`.

## The fix

`Catalog.Finalize` lowers such values, and both the operator's command and a full stop call it. No node of an older release runs at either moment.

## The test

`TestAFullStopLowersAnAcceptanceOfFutureLosses`.
