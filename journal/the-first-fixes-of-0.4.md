# The first fixes of 0.4, and what they cost

Date: 2027-01-09. Kind: record. Status: current.

## What we learned

Each group of fixes was given to an outside test, which was asked for whatever had become worse than in 1a1dfa2e. Those tests found 26 regressions, although every fix passed its own case and its own oracle. Most had one of three shapes.

| Shape | Examples | What came of it |
|---|---|---|
| A fix destroys or renames what it only suspects to be wrong | T840 to T845 in `restore`, and T825, T826, T828 and T831 at finalizing | Undone. T231 and T233 are open again, and older tenants keep their labels |
| Making up for something late delays something punctual | T800 to T804, T862 and T880 | Narrowed or undone in part. T862 and T880 are open |
| A better guess is wrong in new places | T820 to T822, T824, T827, T860 and T861 | Narrowed. T722, T730, T731 and T861 are open |

So a fix's oracle needs a second half: what worked in the last release must give the same result.

## The cost in good health

`tidemark-lab bench --fill 5m --warmup 30s --duration 40s --incidents 0 --no-cache` ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores. It has 5 million series, 300,000 points a second and 15,000 rules on six nodes.

| | 1a1dfa2e | 6b86a2a2 |
|---|---|---|
| Cores | 3.10, 3.09, 3.11 | 2.96, 3.07, 3.10 |
| Memory, GiB | 6.04, 6.18, 6.00 | 5.95, 5.94, 5.99 |
| Dashboard p99, ms | 17.1, 17.3, 18.8 | 16.1, 15.4, 14.7 |
| Write p99, ms | 79.2, 79.1, 79.4 | 78.3, 79.1, 79.8 |

That shows no cost. But the runs are short, have five minutes of history, and have no pairs, faults or pages. The delays of pages, and the slower panels of pairs (T830), are in the bugs' own pages.
