# N20: an alert with very long labels never arrived

Area: Rules and the pager

## How it showed

An alert with 1.25 MiB of labels was not taken in 240 requests, behind a proxy with the usual limit of 1 MiB.

## The cause

Only the annotations were dropped from an alert that was refused.

## The fix

An alert with over 64 KiB of labels is always sent with shorter ones. Each value is cut to 4 KiB and given its hash, and the longest labels that still do not fit become one hash. Shortening only after a refusal would give one alert two identities, and one might never resolve. Smaller alerts are left alone, so that none changes its identity in an upgrade.

## The tests

`TestAnAlertWithVeryLongLabelsArrives`, in `internal/ruler/notify`, is the case that showed the bug. It and `TestShortenedLabelsTellAlertsApartAndKeepThoseThatRoutesUse` failed on the code from before the fix.

## What it cost

A route or silence cannot match what was cut off such an alert.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. Nothing else was tried.
