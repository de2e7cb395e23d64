# E500: a host that is a minute late makes an error ratio, an average and a quantile page

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: one host's samples come 60 s late. Default settings
- **Promise:** "An alert must never see a gap that is only late data and page someone for it" (the brief). "No alert starts or ends for lack of samples until they have been missing for `confirm_seconds`" (docs/rules.md).
- **Shown:** 3 of 3 runs, two of them with an earlier script. Control: 0 of 3.

Three hosts write every 5 s. The busiest and healthiest is late. All three rules page about 30 s into the gap. E220 is the same bug, found apart.

## The cause

Sure. `internal/rules/lack.go` lists the ways in which a gap can change an alert, and "what it does not know has no such effect". It also takes a gap on both sides of a ratio to cancel out.

## The same mistake elsewhere

E221, E226, E229, E251 and E252.

## The fix

Confirmation no longer asks which way a gap moves a result: [no record and no alert stands on a young gap](../late-samples.md).

## The test

`TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord`, which generates its expressions, and `TestTheLastValueBeforeAGapStartsNoAlert`.
