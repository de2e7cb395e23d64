# How can a read be kept from forgetting its budget?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** In four of an outside test's scripts a node took 1.2 to 2.8 times its `--memory`, because a read or a copy named no budget. A `shard.Selection` had two optional callbacks, `Room` and `Reserve`, and leaving them out meant no limit.
Queries set both, and paid for the series that had left memory only after all had been found. The check of late series set one, and so paid for labels and not for series.

**Decision.** `Select`, `SelectStored`, `LabelNames`, `LabelValues` and `Cardinality` take a `budget.Payer`, and the store says what to pay: 64 bytes for each series before it is gathered, and the labels that it copies. The callbacks are gone. A query pays what it did, and 64 bytes more for a series that it finds both in memory and on disk.

| Option | Outcome |
|---|---|
| A required field, checked when the call runs | Found only by a test that takes that path. Lost on paper |
| The budget in the context | The same, and invisible |
| A `*budget.Lease` | A standby's copy keeps an account of its own, to narrow its slice when that runs out |
| A parameter of an interface with one method | Chosen |
| Give the memory back when a Set is closed | Right in principle, but it would change what every query is charged. Only the check of late series does it, with a `budget.Loan` |

## What does without

`budget.Unlimited` allows everything, and `TestOnlyBoundedWorkDoesWithoutABudget` lists the files that may name it. One is a command that reads a backup. The other has the shard's own searches: for a deletion, a read-back, a pair's witnesses and a count of active series.
Writes and the log cannot do without those, and each holds a few series, or some bytes for each match. The count held 20 bytes for each series, and now goes through them a few at a time.

`Samples.Room`, which bounds the decoding of one dense series, is still an optional field.

## What it costs

One more call of the Payer for each series that has left memory, which is an atomic addition for the first MiB of a query. We did not measure it.
