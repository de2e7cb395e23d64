# Q16: two lines that were cut short could cost a third, and store the inside of its string

Area: Queries, the UI and the commands

## How it showed

A second reader of [X15](x15-unclosed-quote.md) made random bodies of good and bad lines. If a line with an unclosed quote was followed by one that also ended in a backslash, and then by a valid string of several lines, that entry was lost. A line inside its string was stored as a point.

## The cause

The search for the end of an entry let a backslash escape a newline outside a string, which the parser does not. So it passed over the first line of the valid entry, which was then read singly.

## The fix

A backslash does not hide a newline from that search.

## The tests

The last case of `testdata/formats/influx` in `internal/intake/decode` stored the inner line without the fix. Of 200,000 random bodies, 938 had lost a good line, and now none does.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader made 100,000 random bodies, with lines that end in one or two backslashes, in a tag, a value or a string, or before a carriage return. None lost a good line or stored the inside of a string. With a stray quote at the end of a later line, the lines between can be one valid string, and are then refused as that, with an error.
