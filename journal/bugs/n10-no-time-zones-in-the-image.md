# N10: in the container image, a pager that named a time zone paged nobody

Area: Rules and the pager

## How it showed

This is also U6. Without zone files, a configuration with `location: Europe/Berlin` got 400. One that had been stored earlier stopped every route of its tenant.

## The cause

The image has nothing but the program, and the program had no zones.

## The fix

The package that parses configurations imports `time/tzdata`. Copying the files into the image would not have helped other small images.

## The tests

`TestTheProgramHasItsOwnTimeZones`, in `test/layout`, failed on the code from before the fix. The case of a real node with the zone files hidden was run again, and it paged. So was the one in a root folder with nothing but the program, which took the configuration and a test alert.

## What it cost

The program is about 450 kB larger.

## What failed first

Nothing.

## How it was attacked

A second reader compared the program's zones with those of a machine, and found names that only the machine has. That is [X22](x22-a-zone-that-only-some-nodes-know.md). By reading, the image has the root certificates that receivers need, and the sandbox is the same program, with the same zones.
