# L28: a catalog that was recovered by an outdated report outranks a survivor's newer one

**This bug is open.**

## How it shows

A survivor runs again after the reports were made, and learns of a new tenant. The operator skips the dry run, and recovers another survivor first. The one that has changed then refuses, as [L24](bug-l24-an-outdated-report-goes-unchecked.md) has it, and asks for new reports. With those, `recover` says "Done" on both, and the tenant is gone although a survivor had it.

## The cause

The first recovery has raised the version of its catalog by a leap. So the new reports make that catalog look like the newest.

## The test

`TestRecoverWithNewReportsKeepsWhatTheOutdatedOneLacked` in `test/cluster`.

## What was tried, and what is planned

No fix has been tried. A recovered catalog that has not run yet should be compared by the version that it was made from, which its folder and its report would have to keep.
