# E528: a new node must get the whole catalog in one call

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open.**

## Known issue

A new or wiped node must get the whole catalog in one call of 30 s. With the allowed 512 MiB of rules, its whole refill of them took 27 s on one machine. A slower machine or link may never join. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G18
- **Source:** `journal/rules-on-the-shelf.md`; `snapshotTimeout` in `internal/cluster/catalog/follow.go`, `joinTimeout` in `internal/cluster/bootstrap`
