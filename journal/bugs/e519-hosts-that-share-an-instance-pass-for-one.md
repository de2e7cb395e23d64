# E519: hosts that share an instance pass for one

Area: Late data

Harm: False pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

Several hosts share one `instance`. Without a host label or `up` they pass for one host just after some series have moved, and page in a cut. `sum by (instance)` also does not await such a host that has never been seen.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** B1
- **Source:** V1250 and T316, "What is left"; `influence.safe` in `internal/rules/influence.go`

## The marked test

`TestHostsThatShareAnInstanceAreAwaitedAfterSomeSeriesHaveMoved`, in `internal/heartbeat`. It does not show the part about `sum by (instance)`.
