# Calling things what the field calls them

Date: 2027-01-01. Status: current.

**Problem.** Tidemark had more than 60 words of its own, such as courier, desk, parcel, muster and steward, and a word list of 69 lines to explain them. Several had three or four
meanings: a *beat* was a heartbeat, a flush of writes, and the interval between flushes. The comments were written in the same language, so a maintainer who knew Raft and Prometheus
could not read a file without first reading the others. The statements were packed too. We counted 236 assignments hidden in an `if` or `switch`, 191 lines that assigned three values or more, and 106 places where `&&` met `||` without parentheses.

## What we did

1. **One mechanical commit** moved the packages, renamed the main types and unpacked the statements for which that was certainly safe. It was made by a program that works from the type checker's results,
   so that work in progress could be carried across by running the same program on it. It left 5 of the hidden assignments and 53 of the packed lines to be done by hand.
2. **Each area was then read and rewritten by hand:** the remaining names, the comments, the metrics, the log messages and the docs.
3. **Control messages and snapshots went to protobuf.** What is on the path of a point is still encoded by hand: batches, Raft's message batches, WAL records, chunks and the rows of a query.
4. **The lab became its own program,** `tidemark-lab`, and a test keeps it out of the server.

## Choices

- **`partition/rulestate` did not move under `ruler/`.** A partition applies the rule state's entries, and the ruler reads partitions, so that move would have made imports run both ways.
- **`query/scan` and `query/kernel` kept their names.** Both are the field's own words, and `exec` would have collided with `os/exec` in the package that starts the sandbox.
- **`tidemark cluster` stayed in the server's program,** since users rely on it. Its code, which the lab also uses, is `internal/localcluster`.
- **One version byte stays in front of a partition's protobuf.** Protobuf skips fields that it does not know, and a replica that skipped one would diverge from the others. So replicated messages are decoded strictly, and an unknown field [halts the replica](unreadable-data.md).

## What went wrong

- The program rewrote `node/` to `server/` wherever it looked like a package, which included two paths inside the data folder in the docs. A reader caught it.
- A test of a truncated log entry had the entry's version written into it as a number. When the version changed, the node refused the whole folder as another release's, and the test failed for the wrong reason. It now takes the version from the code.

## Did it cost anything?

Not that we could measure. We ran the stand-in on b60e70b, and on fbfa381, which has the new names, protobuf for control messages, and the safety fixes of the same day. They took turns on a quiet 32-core machine, with
`--fill 2m --range 2m --warmup 22s --duration 20s`.

| Three runs each | b60e70b | fbfa381 |
|---|---|---|
| Cores | 5.64, 5.75, 5.73 | 6.04, 5.55, 5.51 |
| Query p99, ms | 26, 27, 30 | 38, 28, 27 |
| Write p99, ms | 148, 147, 147 | 149, 146, 147 |

That is a healthy cluster. In an overloaded one, where thousands of tenants are held, decoding the watermarks' entries from protobuf took a tenth of a node, so those are encoded by hand again (4278cdb).

## A reading by a newcomer

Afterwards, someone who knew Raft and Prometheus and had never seen Tidemark followed a write, a query and a page through the code, and then explained five files that `shuf` picked, each from that file alone.
The notes were written before any doc was opened. The test was not quite blind, since the reader had seen the list of new words. It also took only the main files of each path, and not every step.

| File | Misread | Could only be guessed, and was guessed right |
|---|---|---|
| `api/rest/rest.go` | Nothing | That history "holds no watermark" means that alerts do not wait for it |
| `query/kernel/aggregation.go` | A step without a value was taken for any NaN, but it is the stale marker. `Merge` was taken to copy labels, and does not. | What a row is |
| `multiraft/snapshot/folder.go` | A generation was taken to begin with each snapshot. It begins only with one that comes from another node. | Why known files are not read again |
| `multiraft/core/recover.go` | `durable` was taken to mean that the uncommitted entries are written again. It only leaves out what a new leader could truncate. | What the sync sequence number is for |
| `ruler/rules/limits.go` | Nothing | "Breaches", and an "early transition" |

So the purpose of all five was understood, and four details in three of them were wrong. Each has a comment now. On the three paths there was one more: a channel in the intake was taken to start a flush, and it woke the monitor of load. It has since been removed.
The write path otherwise read easily, and so did the query's until it is run a second time with an outlook.

**The watermark did not pass.** Its package comment explains the design, but it still needs words of its own: trouble, loss, roll, outlook and doubt. `rollcall.go` could not be followed alone. It never said what a roll is,
and the reader could not tell what a roll's `gap` was for. The comments now say so, but the names and the many special cases remain. In that file "early" and "stale" also mean something other than they do in the ruler.

A search for the old words found them mostly in the simulation of alerts, which had hardly been touched, and in test names. The program had also made a mistake that nobody had noticed: it renamed the *lanes* of a fault plan, which have nothing to do with
the network, to `connClass`. They are now tracks. One packed statement was left. `Layout.Handovers`, which is about series and not about leaders, keeps its name, and `intake/limits` and `query/budget` were not searched.

## The key

The older pages of this journal keep the old names.

| Old | New | Old | New |
|---|---|---|---|
| `node`, life | `server`, node | `alert` | `ruler` |
| `replog` | `multiraft` | `peer`, lane | `rpc`, connection class |
| `series` | `model` | `disk` | `vfs` |
| `wire` | `intake/decode` | `admit` | `intake/limits` |
| courier, desk | forwarder, append handler | muster, charter | bootstrap, initial cluster |
| parcel, shipment, receipt | batch, request, ack | convener, pledge | coordinator, promise |
| beat (of writes) | flush interval | steward, survey | balancer, status poll |
| tempo, rota | batch policy, stagger | canvass | scatter-gather |
| gate, pass | semaphore, permit | glossary, clerk | metadata store, service |
| guard, brake | memory limiter, tarpit | roster (of a shard) | series table |
| keeper, claim, births | quota owner, quota request, series creation | rope, archive | chunked buffer, on-disk index |
| beacon, recorder | heartbeat sender, proposer | block (of a checkpoint) | chunk file |
| beat, run (of an intake) | heartbeat, epoch | width, widening | shard size, resharding |
| journal, round, envelope | WAL, group commit, message batch | door, line, seats | admission queue, concurrency limit |
| machine, checkpoint | state machine, snapshot | greed, pocket money | usage, allowance |
| fetch, lend, loan | snapshot transfer | ledger, feeder, home | rule state, dependency, owner partition |
| handover, need | leadership transfer, read index | inbox | `api/conntrack` |
| stock engine | `query/promengine` | rig | `localcluster` |
| `tidemark bench`, `verify`, `agents` | `tidemark-lab bench`, `verify`, `agents` | vault | backup store |
