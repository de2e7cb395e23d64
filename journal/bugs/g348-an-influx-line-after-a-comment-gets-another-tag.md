# G348: an Influx line after a comment with an open quote was stored with another tag

Area: Tenants, strangers and overload

## How it showed

An outside test of 5805f5d4 found it with random lines. After `# quote="`, a line with `city=Zürich` and a string that is not UTF-8 got 204, and was stored with `city="Z??rich"`.

## The cause

The search for the end of an entry did not know comments. It took the next line's tags for the inside of a string, and blanked them. [G223](g223-an-indented-influx-line-got-another-tag.md) was the same mistake with an indented line.

## The fix

A comment ends with its line. Those two are all that the protocol allows before a measurement.

## The test

`TestAQuoteInACommentOpensNoString`, in `internal/intake/decode`.
