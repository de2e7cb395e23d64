# E501: a breach in samples that come a minute late never pages

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page, with no notice
- **Takes:** an ordinary fault: one host's samples come 60 s late. Default settings
- **Promise:** "Every evaluation takes place, once and in order, so a short breach during an outage still pages" (docs/guarantees.md). "Every true page comes" (docs/watermark.md).
- **Shown:** 3 of 3 runs, two of them with an earlier script. Control: 0 of 3.

A host's load is 9 for 20 s while its link is down. The samples are stored half a minute later, and `load > 5` never fires.

## The cause

Sure. A rule asks for gaps only in a window in which an alert would change, and nothing looks at a window again when samples land behind the watermark. They are only counted, in `tidemark_late_points_total`.

## The same mistake elsewhere

Every wrong guess of the watermark ends so, U701's among them.

## The fix

Each partition remembers the writes that its watermark had passed, and a lane [looks again](../late-samples.md#look-again) at the windows that they reach. That needs cluster version 12.

## The test

`TestABreachAmongLatePointsPagesOnce`, both oracles in `late_oracle_test.go`, and on real nodes `TestABreachAmongLatePointsPagesAndTheirRecordsAreMarked`.
