# A sandbox for Prometheus's engine

**Problem.** `count(last_over_time(count_values("<100,000 x>", vector(time()))[1d:1s]))` reads no data, and took a node past its `--memory`. Saved as a rule, it
killed each node that took the group over. The engine counts samples and nothing else. We had already patched two such expressions, with the limits `subquery_steps` and
`label_size`, and this was the third. The engine now runs in a child process whose memory the kernel limits, unless the work is provably small, and both patches are gone.
