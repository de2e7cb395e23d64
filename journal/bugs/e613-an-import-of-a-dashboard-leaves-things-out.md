# E613: an import of a dashboard leaves things out unsaid

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Import a table with a legend and a unit override on "Value". Or JSON with `elements` and `layout`
- **Expected:** What is left out is listed
- **Got:** 0.1297% for 12.97%; "0 panels. Nothing is left out but details of style"

## The cause

An override was compared with legends, but a table's overrides name its columns. And JSON without `panels` passed for a dashboard without panels.

## The fix

In a table, an override that matches a column's name goes to that query. The format with `elements` is refused, with what to export instead.

## The test

`TestAnImportKeepsAColumnsUnitAndRefusesAFormatThatItCannotRead`, in a browser. Its JSON is written by hand.
