# E525: a date that is wrong from the founding expires samples

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Wrong clocks

**This bug is open.**

## Known issue

Most clocks are ahead since the founding, or for a whole retention together with senders. Acknowledged samples then expire early, and right ones get 400. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G2, D8
- **Source:** `docs/guarantees.md`, "Limits of a wrong date"; K19
