# N1: a Rocket.Chat receiver's templates ran in the node

Area: Tenants, strangers and overload

## How it showed

A tenant put a template that prints a list containing itself into one of Rocket.Chat's `fields`. The node ended with a stack overflow. The notification stayed due, so each next leader died too: five crashes in 22 s. An innocent field that used a template file never paged.

## The cause

We find a receiver's templates by walking its settings, and move them to the sandbox. The walk took only fields with a `yaml` tag. Rocket.Chat's `fields` and `actions` have one only for JSON, so their text stayed, and the integration ran it in the node.

## The fix

The walk takes every exported field that has any tag. That makes the innocent field work. Safety no longer rests on the walk: since [N2](n2-opsgenie-expands-twice.md), text that it overlooks is sent as it is, and never run.

## The tests

`TestARocketChatFieldIsExpandedInTheSandbox` in `pager/receiver`, and `TestNoTemplateOfAReceiverEndsANode/rocketchat` in `test/cluster`. Both failed without the fix, the second because its node ended. The first case, three nodes watched for three minutes, was run again, and no node ended.

## What it cost

Nothing measurable. No format changed.

## What failed first

Nothing.

## How it was attacked

We read how Alertmanager's integrations get their templates. All use the one set that the node gives them, so the delimiter of N2 covers them all.

A second reader ran the first case again, and no node ended in three minutes. They also sent a label that is itself a template through 15 integrations, which is now `TestEveryIntegrationExpandsItsTemplatesOnce`. Each expanded it once. A setting that its integration never expands, such as Discord's `username`, is sent as our placeholder if it holds a template.
