# Weigh a request before parsing it

Date: 2027-01-01. Status: current, but the limit on a subquery's steps has been replaced by [a sandbox](sandbox.md).

**Problem.** Tenants share nodes, so one request must never take a node's memory or a core. Queries have budgets for the series, points and time that they use. But those begin when a query runs,
and the libraries that parse it cannot be interrupted or given a budget. A timeout only abandons the goroutine, which goes on.

So whatever can be much larger in memory than on the wire is measured first, by a pass over its bytes that builds little or nothing. The limits are far beyond what real dashboards and rule files need.

| Input | What it did | The check |
|---|---|---|
| `up+up+...` | The parser's time is quadratic in the depth: 172 s. A limit on depth after parsing was too late. | Terms are counted in the text. |
| `vector(1)[1y:1ms]` | The engine allocates for each step before it counts samples. | A limit on the steps of subqueries, since replaced by [a sandbox](sandbox.md) |
| A regular expression such as `[ab]{1000}` | Compiling writes every repetition out. | Its size is worked out from its syntax tree. |
| 1 MiB of empty OTLP points | 117 MiB in the generated types | [It is walked in place.](other-formats.md) |
| A template with a loop | A core for hours | It can't be weighed, so [it is metered](bounded-templates.md). |

## The limit was on the wrong thing

A later reading of the code found that each *expression* was weighed, and a request can have many. One node with `--memory 2GiB` got one request of each kind, whose selectors each had `[ab]{1000}` ninety times.
That is well within the limit of one query, which took the node to 48 MiB. One run each:

| One request | Peak resident memory before, MiB | After (3aa2d3b) |
|---|---|---|
| `/api/v1/series` with 100 selectors | 594 | 27, refused |
| `/api/v1/rules` with 250, which were not weighed at all | 1,540 | 29, refused |
| A rule group with 200 such rules | 1,324, and **it was accepted** | 29, refused |

The group was the worst, since it goes into the catalog and is parsed again after every restart. Expressions that are in memory together now share the limit of one query. Their length is added up too, because YAML's aliases can repeat a long one thousands of times.

Asking what else a group can repeat found one more. Each rule gets a copy of its group's labels, so 300 kB of them over 3,000 rules took the node to 1,503 MiB. Labels and annotations are now added up as they will be written out.

The same reading found that `format_query` prints each subexpression once for every level above it. A selector of 200 kB inside 4,000 parentheses was within every limit, and had not been answered after 40 s. Length times the square of the depth is now bounded (ebed93e).

**Still open.** Nothing adds up a tenant's *groups*. One that may write rules can load many, each just within the limit, and only `max_rules` bounds their number. Nor is there a bound on how many requests are being parsed at once, other than that on connections.
