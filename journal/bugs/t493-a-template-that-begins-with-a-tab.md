# T493: `pager apply` refuses a template file that begins with a tab

Area: Rules and the pager

An outside test of files as people save them found it. The message blamed YAML that the user had never written.

## The cause

The command wraps the files in YAML. The library writes a text of several lines as a block, and cannot read that back if it begins with a tab. The answer of `GET` and the stored configuration were written in the same way. Rule files had been mended before.

The rule that was broken: **users' text stays text.**

## The fix

All three go through `printTree`, which puts double quotes around any text that begins with white space. So `pager get` shows such a text on one line.

## The test

`TestATextStaysAsItIsHoweverItBegins` in `internal/pager/amconfig`.
