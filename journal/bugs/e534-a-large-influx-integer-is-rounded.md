# E534: a large Influx integer is rounded

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Input that is not stored

**This bug is open.**

## Known issue

An Influx integer above 2^53 gets 204 and is rounded: 9007199254740993 reads as 9007199254740992. A string field that is not UTF-8 has its line's numbers refused, though strings are skipped. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** `docs/sending.md`: "Every number is stored as it was sent"; S1
- **Source:** **Run.** `journal/leads-of-0.4.md` has the second
