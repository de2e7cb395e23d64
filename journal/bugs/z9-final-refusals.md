# Z9: a node with old limits answered 400 to points that the settings allow

Area: Old copies of the catalog, and late calls

## How it showed

After `retention_days` and `max_label_bytes` were raised, a cut-off node answered 400 to an old point and to a long label. Senders drop those.

## The cause

The intake judged by its own copy of the settings.

## The fix

A final refusal that rests on a setting is first confirmed with the catalog. That covers the retention, the limits on labels, rejected metrics and `over_series_limit`. If the settings have changed, or the catalog does not answer, the sender gets 503, and its retry is judged afresh. Keeping the 400 during an outage would have lost points that were allowed.

## The tests

`TestAWriteThatTheSettingsAllowGetsNo400`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

A call to the catalog for each such refusal, shared between those that come together. While the catalog has no majority, a sender whose requests always have such points is told to retry, although their other points are stored. Its queue then waits, and so may its tenant's alerts.

## What failed first

Nothing: the first version passed.

## How it was attacked

By reading: a request whose first fault is of another kind must still be confirmed for a later one, so the decoder notes every breach of a setting and not only the first.

A second reader ran the original case against the fixed program, and it passed. Over slow links the 503 never ended, which is [Z16](z16-never-confirmed.md). By reading, a tenant with `over_series_limit: reject` is held while the catalog is down, which makes its pages late and not false.
