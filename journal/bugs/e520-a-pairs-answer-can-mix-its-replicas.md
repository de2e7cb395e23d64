# E520: a pair's answer can mix its replicas

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: HA pairs

**This bug is open.**

## Known issue

HA pairs, beyond Q49, T730, W2100 and W2150. Series of one scrape come from different replicas if one loses some samples. A count is one short as the second replica stops. An old and a new label both show. A long graph differs from an instant query. None is marked. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** S7, Q5
- **Source:** `docs/guarantees.md`, "Limits of a pair"; A12, U511, W500
