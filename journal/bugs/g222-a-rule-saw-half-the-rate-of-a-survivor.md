# G222: rules saw half the rate of a sender that outlived a canary

Area: Tenants, strangers and overload

An outside test of b448b4f7 found it. No release had it.

## How it showed

A canary ran beside a counter for a minute, and stopped. Five minutes later `sum(rate(requests_total[1m]))` fell from 1 to 0.53 in the rules, and an alert fired.

## The cause

The survivor was given the series itself, so its points lay in two halves. The series had had the canary's values, so the two looked like different counters, and a rate took only one.

## The fix

A window in which a second writer's half ends, and the series goes on after a silence of four minutes or more, has the points of both in turn. Leaving the survivor in its half for good would have marked its answers for good, and only moved the seam to its next restart.

## The test

`TestARuleSeesOneRateAsASurvivorIsGivenItsSeries` in `internal/query`.
