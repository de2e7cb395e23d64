# A newcomer follows the docs

Date: 2027-01-01. Kind: record. Status: current.

The docs had been written by the people who built each part. So an engineer who knows Prometheus, and had never seen Tidemark, cloned c0be716 and typed the commands of the how-to pages, without reading the implementation.

That covered the quick start, `make run`, a first change, a real Prometheus with import, export and remote read, the three write protocols, rules, the pager, limits, deleting, usage, tokens, TLS, backups to a folder and to Versity's S3 gateway,
a restore from the bucket, growing, draining, replacing, recovering a lost majority, an upgrade from 0.1.0 with a step back, and `tidemark-lab verify`. Every feature did what its page said.

It was not quite a fresh start, since Go's caches were full, and all nodes ran on one machine. The Helm chart was only rendered. Pages of the UI were opened but not clicked through, and no receiver took a page.

## What tripped the reader

| Where | What happened | What changed |
|---|---|---|
| Operating, security | Both set `TIDEMARK_ADMIN_TOKEN`, and the next command, `tidemark status`, got 401. The commands read `TIDEMARK_TOKEN`, and the error spoke only of bearer tokens. | The pages set it, and the error names it. |
| Kubernetes | Nothing said how to reach the new cluster, or with which token. | Three commands, which have not been run. |
| Quick start | "Kill one, and queries go on." With the first node killed, every command failed, because they all talk to port 9400. | It says which nodes to kill. |
| Everywhere | No page said what a tenant is, and a query of a mistyped one is just empty. *Window*, *held*, *backfill*, *catalog* and *horizon* were used before they were explained. | The quick start introduces tenants, and the guides explain the others where they first matter. |
| The pager | The first command failed without a folder `templates`. A receiver on the reader's own machine was refused, which the page explained only much later. | The command is simpler, and the remedy is beside it. |
| On call | Its `curl` commands got 401 on a secured cluster. It never mentioned `tidemark tenant release`, or said what each reason means. | It uses the commands, and explains the reasons. |
| Security | A node refuses `--cluster-secret-file` while the variable from the top of the page is set. A token that is made on a node without an admin token protects nothing. "Only an administrator sets where notifications go" had been untrue since the pager. | The page says each of these correctly. |
| The runbook | It gave the scraper the administrator's token, though there is a scope for metrics. | It uses that scope. |

Two things were left. `tidemark tenant set` prints all 25 settings to confirm one, and `tidemark recover` lists 512 partitions by number.

## How the pages were rearranged

The hardest pages each served two readers at once: someone who needs to act, and someone who wants every number. Cutting the numbers would have lost true things, so the pages were split by reader.

- **The guarantees** went from 5,300 words to 1,300: six promises, and where each ends. The checker, its faults and its scenarios are in [verifying](../lab/verify/README.md), and the runs are in [fault testing](fault-testing.md#what-has-been-run).
- **The ways in which late data can still page** were in two lists that overlapped. The guarantees now have the five common ones. [On call](../docs/on-call.md#where-the-promise-ends) has the rest, grouped by what had happened.
- **Limits** now begins with how to see and change one. The scheduler, memory and connections, which have no settings, are in [how a node is shared](../docs/sharing.md).
- **Rules, querying, operating and on call** begin with a command to type.

`test/layout` checks that a link's file exists, but not its heading. A check by hand found one link to a heading that was gone.
