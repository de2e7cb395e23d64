# W22: a total over series of which one was left out misses a breach

**This bug is open.**

## How it shows

A tenant is a tenth over `max_series`, so the recorded series of a new host is left out. `sum(each) > 5` is true for 100 s on the stored series alone. It never pages, even once there is room, and nobody is sent anything. A rule that reads `ALERTS` is suspended in the same way while [memory is short](bug-w8-no-new-alert-pages-on-a-full-node.md).

## The cause

The rule's answer could be wrong, so it is suspended, and its group's windows go on. They are never evaluated again. This is what [W9](bug-w9-one-left-out-series-suspends-whole-rules.md) left.

## The test

`TestABreachOfATotalPagesThoughOneOfItsSeriesIsLeftOut`, in `internal/ruler`.

## What was tried

A window was made to wait for room whenever a series that a rule reads was left out, with early passes meanwhile, as for [a lost block](bug-d15-lost-block-stops-a-group.md). That took four lines, and passed this test and both of W9's.
But it failed the scenario `short-inputs`: the group and its readers stood still, and no rule showed an error. Their other recording rules, and their alerts that cannot be evaluated early, would wait for as long as the tenant stays over its limit.
Promise R12 says that the rest of the group goes on, so it was not kept.

While the series is left out, R12 also says that the total's alerts neither fire nor resolve. So the page can only come afterwards, from evaluating the suspended windows again for that rule and those that feed it. That needs a committed window for each rule, and has not been built.
Never leaving out such a series would do too, but then nothing would bound what a tenant's rules can make.
