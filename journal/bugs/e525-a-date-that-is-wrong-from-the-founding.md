# E525: a date that is wrong from the founding expires samples

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Wrong clocks

**This bug is open.**

## Known issue

Most clocks are ahead since the founding, or for a whole retention together with senders. Acknowledged samples then expire early, and right ones get 400.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G2, D8
- **Source:** `docs/guarantees.md`, "Limits of a wrong date"; K19

## The cause

A timeline takes the time before its first reading as run through, and a leap as proved once it has run for a retention after it.

## What we weighed

Nothing was built. A cluster that is founded a month ahead, with right senders, gets the same requests as a right one whose senders are a month behind, or import history.

| Option | What stands in the way |
|---|---|
| Count nothing from before the founding | Every new cluster would take and show samples of any age, for a whole retention |
| 503 for old samples until some sender has agreed with the date | It would end the 400s, and not the early expiry. A new cluster's first import of expired samples would be retried without end. This is the one to try first |
| Expire by each tenant's newest live sample | It serves both histories, at the price of keeping a slow tenant's samples for longer. But every replica must agree on that time, and the cutoff of reads, seals and the intake must all go by it |

## The test

`TestADateThatIsAheadFromTheStartExpiresNoCurrentPoint` in `timeline` is marked as expected to fail.
