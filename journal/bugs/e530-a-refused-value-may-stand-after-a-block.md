# E530: a refused value may stand after a block is given up

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Unmarked answers

**This bug is open.**

## Known issue

After a lost block is given up, a value that got 400, or the second of two values, may stand. That is left for blocks that earlier releases sealed. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G3, S14
- **Source:** T605, D65; `docs/guarantees.md`, part 1
