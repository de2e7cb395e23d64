# Fine print: what each tenant has used

The constants and rare cases behind [the manual's page](../../docs/usage.md), whose headings these follow.

## Billing from the totals

To keep a history, have a Prometheus scrape any one node, or the load balancer. A scraper gets all tenants in Prometheus's text format, as does `?format=prometheus`:

    - job_name: tidemark-usage
      scrape_interval: 5m
      metrics_path: /admin/usage
      authorization: {credentials_file: /etc/prometheus/tidemark-usage-token}
      static_configs: [{targets: ["tidemark:9400"]}]

The metrics are named `tidemark_usage_*`. A tenant whose numbers are incomplete is left out of that scrape, and `tidemark_usage_missing_tenants` counts those.
