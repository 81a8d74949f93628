# Keeping parents when relays come and go

Status: current. Package: `internal/cluster/topology`.

## Problem

At the peak, killing 26 of 256 relays caused 11,847 parent changes, of which about 1,100 were forced. A relay's parent followed
from its rank among the live relays, every failure shifted the ranks below it, and each relay then moved to its new first parent.

## Options

`TestRelaysKeepTheirParentsWhenOthersFail` kills 26 of 256 relays in the scale model. With *placed* viewers, a match is on its
highest-ranked relays. With *local* viewers, as in the peak's run, each relay watches 50 matches for which it has any rank.
These figures are from before the placement changed, which later raised the placed case to more forced changes.

| Rule | Placed: changes for 78 forced | Local: changes for 1,303 forced |
|---|---|---|
| The parent follows from the rank | 281 | not run |
| Keep a parent that is next to the computed one | 186 | 3,071 |
| **Keep a parent while the depth holds** | 95 | 1,458 |

The second rule has a provable limit of three times the fan-out, which is why it was tried first. It failed for two reasons. The
ranks of deep parents shift by more than one. And most unforced changes of small matches were relays that became the second root,
and left a healthy parent for the origins although nobody depended on them.

Ranking dead relays too would make a failure shift nothing. It was not built, because adding a relay would still move every tree,
and a cluster that shrinks after an event would be laid out around relays that are gone.

## Choice

A relay with children keeps a parent one level above its own rank. A relay without children may also stay deeper, down to the depth of the
whole tree. The depth stayed at 3. The most children of one relay rose from 12 to 23, on a root that took the other root's
children. Nothing enforces that number, but a child costs its parent only as much as one viewer.

The change altered the simulation's schedules, and one of them found an older fault. A relay that became a root closed its parent at once, and
only then connected to the origins. When the active origin stopped 160 ms later, a viewer at a round trip of 400 ms lost a frame. A new root
now keeps its parent for 2 s.

## When both roots fail

After a change of placement, the placed case rose to 169 changes for 83 forced. Six seeds gave 1.9 to 2.1 times, with or without that change.
Of the 86 others, 78 were relays whose candidates had all failed. They fell back to the origins, and left them again with the next view.
Counting those apart would have hidden a rush on the origins. A relay's last candidates are now the two ranks that succeed the roots,
which gives 102 changes for 83, and 1,413 for 1,303 in the local case. The price is that a relay whose roots are both starved may
start the match on those two relays.
