# X15: one unclosed quote in line protocol lost all the lines after it

Area: Queries, the UI and the commands

## How it showed

After `a text="cut short`, none of a request's later lines was stored. The 400 named one bad line, and senders do not retry it.

## The cause

A string may have several lines, so the parser took the rest of the body for one, and went on from where that failed.

## The fix

An entry that goes on beyond its first line is tried by itself. If it is not valid, its first line is the bad one, and reading goes on with the second. Lines without quotes are read as before.

Forbidding strings of several lines would have stored their inner lines as points.

## The tests

A case in `testdata/formats/influx` in `internal/intake/decode` begins with the first case. It failed without the fix.

## What it cost

One search of the body for a quote, and a new parser for each line that has one.

## What failed first

Simply starting again at the next line is quadratic for lines such as `m ",x="`, each of which closes a string and opens another. We saw that before writing it. Lines that a failed try has passed over are read singly.

## How it was attacked

We tried a quote that the next bad line closes, one that a good line closes, and a valid string whose second line looks like a point.

A second reader ran the first case again, and it passed. Bodies of 1 and 4 MiB, made only of quoted lines in six shapes, took time in proportion to their size. Random bodies of good and bad lines found [Q16](q16-backslash-after-an-unclosed-quote.md). Two bad lines that together are a valid entry are read as that entry, since nothing tells them from one.
