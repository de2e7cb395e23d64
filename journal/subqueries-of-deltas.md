# What is the `increase` of a subquery of deltas?

Date: 2027-01-08. Status: current.

**Problem.** It gave 43.2 for a true 66, because the samples were taken for running totals.

Our first thought was to add the samples up. That is right only if there is one delta for each step. Otherwise a subquery repeats some and skips others, and under `sum` the label that marks them is gone too. Making running totals of them first would give an extrapolated answer that depends on where the graph begins. Neither was built.

**What won.** An expression that has a counter's function on a subquery first asks the index whether its selectors have deltas. If so, the function is moved inside, to the stored points. That is exact wherever the subquery is linear. Any other, such as one of `max`, has no right answer, and fails with a message that says what to write.

It costs such expressions one more round of calls and two more parses, and keeps their rules out of batches. Others pay nothing. We did not measure it.

A second reader tried 19 expressions on a real node, and found [Q311](bugs/q311-subqueries-of-deltas-that-were-still-wrong.md).
