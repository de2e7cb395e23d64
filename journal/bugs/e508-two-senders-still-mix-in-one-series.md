# E508: two senders still mix in one series

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Guesses at intake

**This bug is open.**

## Known issue

Two senders still mix in one series, so rates are wrong. The first three switches stay, and three more after each failover. There is no warning if they stop before a refusal, or take turns over five minutes apart. In older tenants, a split batch mixes two versions of a library. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** S12, S14
- **Source:** `journal/one-writer.md`, "What is left"; Y640
