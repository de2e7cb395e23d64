# U403: Datadog's tags kept their case

Area: Queries, the UI and the commands

## How it showed

Datadog turns `Env:Prod` into `env:prod`, which is what its users' monitors select. Tidemark stored `Env="Prod"`, so a moved monitor never fired.

## The fix

With `datadog_normalize_names`, tags are put in lower case, special characters in tags and names become underscores, and a host's name is left alone. It is on for new tenants.
It would rename an older tenant's series, whose queries may name them as they are. So that tenant must ask for it, and until then its senders get a warning.

Two spellings that take turns in one gauge are refused as conflicting senders.

We did not follow two of Datadog's rules, which cut tags at 200 characters and drop what precedes their first letter. Both would merge more series.

## The tests

`TestNamesAndTagsAreSpeltAsInDatadog` in `intake/decode`, and `TestAnUpgradeRenamesNoDatadogSeriesAndWidensNoToken` in `test/cluster`.
