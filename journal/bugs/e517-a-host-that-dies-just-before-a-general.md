# E517: a host that dies just before a general cut is awaited for two hours

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

A host that is a source by itself dies under 105 s before most tenants are cut off. It is still awaited when they are back, for up to two hours, with a notice. Before W150's fix it paged in 3½ minutes.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** R16
- **Source:** W150, "The price"

## The marked test

`TestAHostThatDiesJustBeforeMostTenantsAreCutOffPagesOnceTheyAreBack`, in `test/sim/alerts`.

The wait could end when most tenants are back. But a partition is told only that most have *just* stopped, and the count forgets a tenant after a minute of silence. So the heartbeats would need a second count. That is not built.
