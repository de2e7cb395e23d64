# L13: a node that ran alone by mistake threw away a dashboard that it had acknowledged

Area: Joining, replacing and recovering

## How it showed

A first node returned with an old or empty disk while the others were down, and answered 200 to a dashboard. When they came back it logged that its disk had nothing that the cluster lacked, and rejoined. The dashboard was gone. It was also found as X12.

## The cause

The list of routes that count as a write taken alone left out those of dashboards.

## The fix

They are in the list, so the node stops and keeps its disk, as it does after a point or a rule.

## The tests

`TestADashboardSavedAloneIsNotThrownAway` and `TestADashboardSavedOnAnEmptyDiskIsNotThrownAway` are the cases that first showed it. They were seen to fail on 18c2b0d, and pass.

## What it cost

Such a node now needs an operator.

## What failed first

Nothing.

## How it was attacked

We compared the list with all scopes. Only `read`, `metrics`, `public` and the rest of `admin` are left out.

A second reader read the change and reran the first case, and tried nothing else.
