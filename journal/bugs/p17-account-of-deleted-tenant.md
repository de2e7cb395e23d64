# P17: a new, empty tenant was refused for the series of the deleted one

Area: Old copies of the catalog, and late calls

## How it showed

A full tenant with `over_series_limit: reject` was deleted and made again. For some seconds its writes got 400, "may have 100 active series and has 100".

## The cause

The quota owner kept its accounts by name, with the series that it had lately granted.

## The fix

A request for quota has the generation, and a higher one starts a new account. A lower one uses the account that there is, so that a node of the older release, which sends none, does not get a second quota.

## The tests

`TestALaterTenantIsNotRefusedForTheSeriesOfTheDeletedOne` is the first story. It failed with the binary of 18c2b0d, and passes now. The second checker's story `rebirth`, which first showed it, held when we ran it once more.

## What it cost

A field that older nodes ignore.

## What failed first

Nothing: the first version passed.

## How it was attacked

The test goes through four tenants of one name. We tried nothing else.

A second reader went through nine tenants of one name on three real nodes, with the settings, the writes and the deletion at different nodes. Each got its whole quota, and a second hundred series was refused.
