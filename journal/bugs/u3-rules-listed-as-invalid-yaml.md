# U3: one valid rule made the tenant's list of rules invalid YAML

Area: Queries, the UI and the commands

## How it showed

After a rule whose `expr` had several lines and began with a space was loaded, every `rules apply` and `rules diff` of that tenant failed with "did not find expected key".

## The cause

The list was encoded with an indent of 4. Inside a list, the YAML library then writes a block whose stated indent is not the one that it uses. It also writes blocks that begin with a tab, which it cannot read.

## The fix

The API and the command line share one encoder, with an indent of 2. A text of several lines that begins with any white space but a space gets double quotes.

Quoting every text of several lines would have made `rules diff` unreadable.

## The tests

`TestRulesCanBeListedWhateverTheirLayout` in `test/cluster` is the first case, and failed with the old program. `TestAGroupReadsBackAsItWasWhateverItsTexts` in `internal/ruler/rules` writes and reads 3,000 groups of random texts.

## What it cost

The list's indent has changed, and so has the scenario that shows it. Listing encodes each group twice.

## What failed first

We meant to have the library build a tree of the group, and set styles in that. It builds the tree by writing and reading the text, with the same fault. So each such text is given a harmless first letter until the tree is built.

## How it was attacked

The random texts are made of spaces, tabs, line breaks of three kinds, quotes and comment signs, in names, expressions, and labels' names and values.

A second reader ran the first case again, and it passed. They tried nothing further.
