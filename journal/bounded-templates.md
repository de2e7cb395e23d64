# Templates that can't take a node down

Date: 2027-01-01. Status: current.

**Problem.** An alert's labels and annotations are Go templates, written by tenants and run on shared nodes. `text/template` has no limit on time or memory and can't be interrupted:
`{{ range 1000000000000 }}{{ end }}` takes a core for hours, and doubling a string sixty times takes the node.

- **A timeout** abandons the goroutine, which keeps running.
- **A limit on the output** misses loops that print nothing, and values built in variables.
- **Forbidding `range` and `define`** refuses real rule files.
- **Metering** is what runs. When a group is loaded, each template's syntax tree is printed again with a call to a meter after every command and at the start of every
  block. The meter counts steps and the size of each value, and fails the expansion when either runs out. `printf` and the regular-expression functions can do
  much work on small arguments, so they are checked before they run. Prometheus's own expander and functions do the rest.

A fuzzer compares the metered template with the original under Prometheus's expander.

Prometheus's expander parses the template anew for each alert. Nearly all templates are only text, `$labels.name` and `$value`, so those are recognised when loaded and never interpreted.
`BenchmarkWindow`, three runs on a shared machine, without the query:

| One rule's window | Time | Allocations |
|---|---|---|
| No alerts | 0.70–0.81 µs | 5 |
| 10 new alerts, recognised template | 53–56 µs | 295 |
| 10 new alerts, the same text through the metered interpreter | 496–598 µs | 2,365 |
