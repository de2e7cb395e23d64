# Regular expressions, and other long work on few series

Date: 2027-01-01. Status: current.

**Problem.** `(?:a?[ab]?){1000}`, thirty times over, is within the limit on a pattern's size. Matched against 200 label values of 4 kB, it ran for minutes past its timeout, and on
two cores no other query was answered. The index paused after every 256 values, as if all matches cost the same. One match costs the size of the pattern times the length of the value.

## Matching

| Option | Verdict |
|---|---|
| Pause between values | Not enough: one of these matches takes seconds. |
| Limit patterns so that the longest value is quick | A dashboard's list of 5,000 hosts is as large as the attack. Nor is there a longest value, since `max_label_bytes` is a setting and `label_replace` makes longer ones. |
| Feed the value in one character at a time | This won. Go's `MatchReader` calls us for each character, and there a query can stop or give up its core. |

Only the last was built. It cannot use Prometheus's shortcuts, such as a map for a list of names, so it is kept for matches that might run over 500,000 instructions. That estimate counts an instruction once
if it can only run at one place in the value. A list of names therefore stays on the quick path, however long it is.

Two callers have no deadline: finding the rules that a rule reads, and the filter of `/api/v1/rules`. They get a fixed allowance of work. Beyond it the first assumes a match, and the second refuses.

## Compiling

We had assumed that compiling is linear in the size of the program. Timing `labels.NewMatcher` on two dozen shapes showed five ways in which it is not:

| Pattern | Took | Because |
|---|---|---|
| `[^/]`, 100 times | 260 ms | Prometheus prints the parsed pattern, and printing a class folds the case of every letter in it. |
| `(?i)[B-\x{1e943}]`, 100 times | 186 ms in the parser alone | Likewise. Our own weighing called that parser first. |
| 900 nested groups around 100 kB | 8.1 s | Each level copies the one inside. |
| `[ab]` 8 times, then `a(?:)` 2,000 times | 577 MB allocated | Prometheus lists the 256 strings that match, and copies each for every part. |
| `(a?)`, 2,000 times | 129 MB allocated | Every thread of a match has room for every group. |

`regex.Size` now charges for each, from the text alone where the parser itself is slow. This is still an estimate of other people's code, and a sixth way may exist.
So a text that is not small is also parsed like any other work of its tenant: after admission, within its memory, and on a core that no small query needs. Peers used to compile while decoding a request, and now do the same.

## The same mistake elsewhere

- Operators paused once for each series. A remainder of numbers far apart in size is slow, and 500 of them at 11,000 steps kept a core busy long after the timeout. They now pause every 256 steps.
- The asking node's part of a plan took no turns on the cores, and some of its loops and all its sorts could not be stopped.
- `label_replace` and the lists of label values were counted as memory after they had been built, or not at all.
- The attack below then found that `format_query` of 1,400 bytes, sent 24 times at once, was not answered in 5 s. It now always waits for a core, and its limit is an eighth of what it was.

## The attack

One node on two cores with `--memory 1GiB` got 24 copies of a request at once, with `timeout=1`, while another tenant asked a small query every 20 ms. One run each; clients gave up after 5 s.

| Request | Slowest answer, s | The other tenant's, s | Peak MiB |
|---|---|---|---|
| The pattern above | none → 1.02 | none in 4 → 0.11 | 593 → 123 |
| The same in `label_replace` | none → 1.01 | 0.43 → 0.02 | 540 → 145 |
| `\S`, 190 times | none → 1.55 | 0.35 → 0.01 | 85 → 78 |
| `(a?)`, 20,000 times | 3.40 → 0.06, refused | 1.86 → 0.03 | 842 → 59 |
| A list of 8,000 hosts | 2.97 → 1.14 | 0.44 → 0.12 | 833 → 169 |
| 500 remainders | none → 1.01 | none in 4 → 0.01 | 753 → 159 |

Over all 42 kinds of request, the slowest answer took 1.55 s, the other tenant's 0.12 s, and the peak was 354 MiB. With 200 clients, or with a longer timeout, the peak was 381 MiB.
With eight rules of the first two kinds running, another tenant's rule kept its pace, as it had before.

**Still open.** The points of a single series are read in one piece, however many there are, and `status/tsdb` does not count its table of label names as memory.
A negated class in a matcher costs an honest query about 2 ms on every node that it reaches, which a cache of compiled matchers would save.
