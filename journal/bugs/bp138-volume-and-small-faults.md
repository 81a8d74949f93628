# BP138: The pages forgot the volume, and had smaller faults

**Found by** an independent model tester. The volume returned to 100% at each navigation, and after M, Down and M.

**Cause.** Only the element kept it, and the down arrow counted from 0 while muted.

**Fix.** The pages keep it in `sessionStorage`, and that key leaves a muted player unchanged. The replay page returns the focus to its player, a pasted link is accepted as a token, a removed token clears the cards, a failing token function has its own message, and small players keep their controls and messages inside.

**Tests.** `web/test/player.test.js` and `pages.test.js`.

**Open.** A paused viewer learns of the end only when it resumes, because a relay sends End after the last frames.
