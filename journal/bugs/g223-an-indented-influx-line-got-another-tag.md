# G223: an indented Influx line with a bad byte was stored under another tag value

Area: Tenants, strangers and overload

An outside test of f07fd55b found it. No release had it.

## How it showed

A line that began with a space had a tag in quotes, `"Köln"`, and a string field that was not UTF-8. It got 204, and the tag was stored as `"K??ln"`.

## The cause

The fix of [E534](e534-a-large-influx-integer-is-rounded.md) blanks a line's strings. It took the first space for the start of the fields, though the parser passes over an indentation.

## The fix

It passes over that too.

## The test

`TestAStringThatIsNotUTF8CostsItsLineNothing` in `internal/intake/decode`.
