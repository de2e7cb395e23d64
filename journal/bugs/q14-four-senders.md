# Q14: with four senders of a series, a graph disagreed with its steps

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q8](q8-pair-depends-on-the-range.md) gave each series four senders that come and go, as they do if the replica label is the name of a pod. A graph of `up` had no value where an instant query gave 1. Up to 4 steps in 1,000 differed.

## The cause

The list of halves was divided in the middle, and each part merged first. A range finds only the halves that have points near it, so another range gave another middle.

## The fix

Up to eight halves are merged one by one, each with the result of those that are less preferred. A half without points nearby then changes nothing. For two or three halves that is what was done before.

Longer lists were still divided, or a tenant could have made the work quadratic. The [later merge](q8-pair-depends-on-the-range.md#the-fix) has replaced both ways.

## The tests

`TestAnAnswerAboutSeveralSendersDoesNotDependOnTheRange` in `internal/query` failed without the fix. The first case, with 100 hosts and four or six senders, now has no step that differs.

## What it cost

The points of the least preferred of eight halves are copied seven times, where it was three. Two or three halves pay nothing.

## What failed first

We also tried beginning with the most preferred half. With six senders, 8 of 9,911 steps still differed.

## How it was attacked

A second reader did not attack this way of merging, which is gone, but [the one that replaced it](q8-pair-depends-on-the-range.md#how-it-was-attacked).
