# Sites

Status: current. Package: `internal/cluster/topology`.

## Problem

Placement and trees ignored where relays are. The same design has to serve three regions with dozens of relays each, and the peak's 128 sites
of two relays, where most matches are watched in one site and one match in all of them. A relay computes its parents from the membership alone, so it does not
know which other sites watch a match. An origin feeds at most 16 relays with one match.

## How a match reaches a site

Each site has the earlier tree, and its two roots are the site's entries. Only the last option was built; the others are reasoned.

| Source of an entry | Cost |
|---|---|
| Always the origins | 256 feeds for the headline |
| Always a tree of all sites' entries | Nine of ten entries are at depth 3, so a match in one site passes through up to four unrelated relays |
| A tree of the watching sites, from the snapshot | It is 1 to 2 s late, so a crowd still needs a fallback, and every new site shifts the ranks |
| **The origins, and the tree of all entries once they refuse** | One refused handshake with each origin, for each entry beyond the eighth |

Only the origin knows how many relays it feeds, so a relay names a limit in `Subscribe.feed_limit`: 8 for an entry, 14 for a relay that has lost its parents, and
none for the two roots. Without the second limit, relays that fall back could take every feed and keep out the roots for which they wait. Every parent still has a higher
score than its child, so trees have no loops when views differ.

One entry per site would halve the traffic between sites. It was not tried, because its failure would leave the whole site waiting for a new distant connection.

## Placement

The earlier placer runs once for each site, with that site's mean and number of relays. A match's width still follows from its viewers in all sites, because
the snapshot has no count by site. That overestimates it.

| Simulation, one seed | 128 sites of 2 relays | 3 sites of 50 relays |
|---|---|---|
| Ingress over egress | 2.1% | 3.3% |
| Busiest relay over the mean | 1.02 | 1.04 |
| Most entries into a site; most feeds of an origin | 2; 10 | 2; 6 |
| Depth; most children | 3; 12 | 3; 12 |
| Subscriptions in sites without viewers | 6.6%, none for a match in up to four sites | |
| Fault | 26 relays, one per site | One site |
| Parent changes | 101, of which 94 were forced | 0 in the other sites |
| Busiest survivor over the mean | | 1.21 |

A site for 8,000 viewers in an otherwise idle cluster first overflowed at viewer 7,913. The test had expected exactly 8,000. One relay fills
slightly before the other, and the next candidate of its viewers is by then a standby in another site. The fault schedules passed for 1,000 seeds with two sites
and differing views. They have no delay between sites, and their tickets ignore sites.

## Clients

With two relays in a site, a viewer that has once moved to its standby would open the next standby in the other site, which has never failed. Phones do so after outages,
and would drift away. Tickets therefore mark `other_site`, and a standby uses such a relay only if the ticket lists it second.

The first version returned a viewer to its site as soon as a standby there was accepted. That was wrong: a standby says nothing about the match. On 15 machines,
viewers froze for 5.5 s when a paused site resumed. On loopback the same scenario showed no such freeze. A viewer now returns through a paused subscription.

## What remains

`site_loss` ran twice on loopback before that fix. In the first run no frame was missed or lost, and the worst freeze was 816 ms, but one match had three entries into
a site. The logs show a relay that returned from an origin to a parent in its site 3 s after the paused site resumed. The second run had two entries throughout.
A relay cannot tell a paused entry from a dead one, and the limit yields to availability then.

A variant of `site_loss` with four pauses of 9 s showed it again, on cores that were too busy for its other figures. The third relay took a match from an origin from 1.6 to 3.4 s
after its site had resumed, and a viewer returned to that relay within those two seconds. The logs do not say whether its membership still had the entries as down, or its parent was starved.
These ways to keep the limit were rejected from the code, and none was run:

| Option | Why not |
|---|---|
| Wait for the entries before falling back on the origins | If they are dead, the membership says so after 3.5 s, and frames expire after 2 s |
| Wait only on a relay that has itself been paused and has no viewer | Viewers return within seconds, as here, and then the wait must end |
| Close the feed from the origin as soon as an entry answers | An entry that has just resumed answers before it has the frames, and a sample can still fall on the seconds before |

The excess costs one further copy of the match between the sites for about two seconds. The scenario keeps its limit, and can miss it.
