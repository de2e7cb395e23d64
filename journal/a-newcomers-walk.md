# A newcomer's walk through the manual

Date: 2027-01-10. Kind: record. Status: current.

This is a model's reading, not a person's, and its judgements are model-labelled. The model played an operator of Prometheus who had never seen Tidemark. It installed 1a01ee66 with `make install`, and followed the README, `docs/` and `--help`. It first searched the source just before the last two procedures below, for the causes of what it had met by then.

Each cluster had three nodes on two shared cores, in a network namespace, and the standby had one. A real Prometheus scraped itself every 2 s and wrote through HAProxy 2.6. "All there" means that every float sample in that Prometheus's own storage, but for the last 12 s, was in Tidemark with the same time and value, and Tidemark had no other. Each procedure ran once unless a count is given.

| Procedure | Outcome |
|---|---|
| The quick start, and its cluster | As written |
| `make run` | As written. After the outage the rules caught up in 100 to 145 s, while `db-1`'s uploads were failing again |
| With the checkout deleted | Samples, the UI with the starter dashboard, rules, and pages through the pager and Alertmanager all worked |
| Forming, with tokens and TLS | Stopped twice; see below. Then 39,966 samples were all there |
| A backup to S3, an incremental one, and a restore into a new cluster under writes | All there, but for the 2,674 samples that the old cluster took after the backup began. No false page |
| Upgrade from 0.4.0, rollback, upgrade, finalize | All there after each step, 44,407 at the end. No false page, but the watermark was held. The old release then refused its folder, as written |
| Two of three nodes lost, `recover`, two new nodes | No further sample was lost, of 157,461. The marks came and went as written |
| `follow`, loss of the first cluster, `promote` | 147,547 samples were all there, and the open alert did not page again. The old cluster's return went wrong |
| A node is killed, and 5 s later a value breaches and a host dies | The alert on the value came 18 s after the breaching sample, the one on a sum 102 s after the kill, and the absence 108 s after the host's death. All include a `group_wait` of 2 s, and fit the contract |

## Where it was stopped, or had to guess

| What | Done |
|---|---|
| The old cluster never yielded, and paged falsely | [W2400](bugs/w2400-the-old-cluster-never-yielded.md) |
| "Alerts stay on time" in a rolling restart was false behind the shipped HAProxy | [W2401](bugs/w2401-haproxy-failed-requests-in-each-restart.md) |
| Behind a private authority the probes never worked, in silence | [W2402](bugs/w2402-probes-that-never-worked-were-silent.md) |
| The shipped HAProxy drops every node that has TLS, and no page said what to change | The page on security has a section on TLS |
| An unknown authority gave "is --url right?" | The message names `SSL_CERT_FILE` |
| With `--listen a:9400` a node's URL has its IP address, which the certificate lacked. A backup of 1 MiB took 97 s, and 11 s once the certificate had it. It said nothing of the cause until it was interrupted | The manual says what a certificate must name. The backup is still silent |
| `init --from` through the load balancer gets 503 | The manual says to name a node |
| Nothing said that the gap between a backup and the loss is not marked, or that a sole survivor acknowledges with one copy | The manual says both |
| "At its next start" a sole survivor waits: that is the start after the next | Reworded |
| `delete --after-restores` fails with "incomplete" unless it has `--yes` | The manual says so |
| `recover` lists all 512 partitions on one line, and `tenant set` prints all 48 settings. For some seconds after a rolling restart, `status` may exit with 3 for three partitions without a leader | Left |

## Limits that were tried

All of these held: no start beyond loopback without a token; no second `init`; no `drain` in a cluster of three; no finalizing with an old node; 403 for another tenant's name; a token as a password; 64 tenants in a read; an expired token's 503 and then 401; a revoked maker's tokens are suspended; restored tokens only write; a new certificate on SIGHUP; no private receivers, no `_file` settings and 16 integrations in a pager; 409 for a deletion in an open recovery; 400 for a `loss_accepted_until` in the future; 503 for a write to a standby.

Not tried: systemd, Helm, OpenID Connect, a cluster with a bucket, `--from-bucket`, a recovery with several survivors, a full stop, and the contract's rows about sites and zones. No backup had a sealed block, so the incremental one saved nothing.
