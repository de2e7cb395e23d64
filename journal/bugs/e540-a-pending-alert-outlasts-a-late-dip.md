# E540: an alert stays pending across a gap, and fires though the late samples broke its `for`

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: one host's samples come 60 s late. Default settings, and the plainest rule
- **Promise:** "An alert must never see a gap that is only late data and page someone for it" (the brief).
- **Shown:** 2 of 2 runs. Control: 0 of 1.

`load > 5` has `for: 2m`. The load is high for 50 s, low for 15 s, and high for 85 s. The low samples are among the late ones. The alert pages half a minute after they have been stored.

## The cause

Sure. Confirmation asks for gaps only in a window in which an alert changes. While the alert is merely pending, the selector shows the last value before the gap. When it fires, the gap has been filled.

## The same mistake elsewhere

A firing alert that should have ended in the gap goes on.

## The fix

A rule asks for gaps in each window in which it has an alert, and not only when one changes: [no record and no alert stands on a young gap](../late-samples.md).

## The test

`TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions.
