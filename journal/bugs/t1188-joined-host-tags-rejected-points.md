# T1188: a host's joined tags got all of its points rejected

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

An Agent announced 80 `role:` tags, of over 4 KiB together, and got 202. Each point of its host then got 400.

## The cause

Each tag was checked against `max_label_bytes`, and the values of one key were joined afterwards. **The rule:** a label that we add never makes a series invalid.

## The fix

They are joined first, and a label that is then too long is left out. The values of one key also count as one label against `max_labels_per_series`.

## The test

`TestTagsThatAreTooLongTogetherCostAHostOnlyTheirLabel` in `test/cluster`.
