# T1071: the shipped alerts miss an outage of one cluster among several

Area: Old copies of the catalog, and late calls

## How it showed

An outside test noted, by reading, that `/metrics` refuses a token without a majority since the fix of [A50](a50-a-cut-off-node-takes-a-revoked-token.md). It feared that `TidemarkPartitionsDown` would resolve in the outage.

That guess was wrong: its metric comes from the catalog's leader, which has the lease. But `TidemarkCatalogDown` needs a scrape of some node, and so does not fire. `TidemarkUnreachable` took its place only if no node of any cluster answered.

## The fix

`TidemarkUnreachable` also fires for one job whose nodes all fail their scrapes. Its first version paged for a scrape that had moved ([T1203](t1203-a-moved-scrape-pages-unreachable.md)). The rule covers a cluster whose nodes are all down too, which no alert did.

Letting a `metrics` token do without the lease was rejected. The metrics name tenants, and a revoked token must stop working at every node.

## The cost

With no majority at all, the page is `TidemarkUnreachable`, up to two minutes later than `TidemarkCatalogDown` was. Operators must load the new `deploy/alerts.yaml`.

## The test

`TestAClusterThatRefusesItsScrapesPagesBesideOneThatAnswers`, in `test/cluster`, runs the rule in Prometheus's engine.
