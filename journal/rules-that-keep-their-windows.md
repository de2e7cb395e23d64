# What do real rules cost?

The benchmark's rules were thresholds on a few dozen series, and [cost little](cost-of-a-rule.md). `tidemark-lab bench --rule-mix real` adds Kubernetes-style joins, burn rates of up to six hours and recording rules.
An evaluation then took 1.5 ms of processor time, which would be 20 cores for 400,000 rules.
