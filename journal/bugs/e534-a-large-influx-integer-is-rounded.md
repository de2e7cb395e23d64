# E534: a large Influx integer is rounded

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

An Influx integer above 2^53 gets 204 and is rounded: 9007199254740993 reads as 9007199254740992.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use
- **Promise:** `docs/sending.md`: "Every number is stored as it was sent"; S1
- **Source:** **Run.** `journal/leads-of-0.4.md` has the second

## What has been fixed

A string field that was not UTF-8 had its line's numbers refused, though strings are skipped. The library checks the text as it reads. Such a line is now read from a copy whose strings are blanked. `TestAStringThatIsNotUTF8CostsItsLineNothing` shows it.

## What is left

PromQL's values are 64-bit floats, so no answer can hold such an integer. OTLP's `asInt` is rounded in the same way, as it is in Prometheus. `TestAnIntegerIsStoredAsItWasSentOrRefused` is marked as expected to fail.

| Option | Why not |
|---|---|
| Refuse the sample | A counter of bytes that passes 9 PB would lose half of its samples, and later nearly all, to avoid an error of one part in 10^16 |
| Store it rounded, and answer 400 | The manual has always said that integers are exact only up to 2^53. A client that follows it would now raise an error for every write |
| Store the integer | It needs a new kind of chunk, and no query could return it |
