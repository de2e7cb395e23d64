# E526: a second cluster can be founded without a bucket

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Old disks and copied buckets

**This bug is open.**

## Known issue

Without a bucket, `tidemark init` founds a second cluster on wiped members while the rest are down. A first node that loses its flags and progress file serves as if it had never grown. Both answer short as complete, and take writes that the real cluster never gets. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** B5, B10, O15
- **Source:** `docs/guarantees.md`, "A node that began alone"; D562, L12
