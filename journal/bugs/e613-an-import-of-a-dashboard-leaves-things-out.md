# E613: an import of a dashboard leaves things out unsaid

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Tools and the UI

**This bug is open.**

## Known issue

An import of a dashboard leaves things out unsaid. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Import a table with a legend and a unit override on "Value". Or JSON with `elements` and `layout`
- **Expected:** What is left out is listed
- **Got:** 0.1297% for 12.97%; "0 panels. Nothing is left out but details of style"
