# Player controls, pages and the npm package

Status: current. Package: `web`.

Used as a studio and its spectators would, the pages had no live pause, showed raw errors, and moved cards under the
pointer. A Vite build broke the worker.

| Problem | Options | Choice and evidence |
|---|---|---|
| Controls in full screen | In each page; a `<video>` fed by `captureStream`; in the element | The element. Only its subtree is visible in full screen, and a stream's native controls cannot seek. The others were not built |
| 0x0 in an inline-block parent | A fixed intrinsic width; a pseudo-element with `minmax(0, 640px)` | The second, which can shrink: 640x360 on a desktop, 320x180 in 320 px. The size container moved to an inner element |
| Workers in a bundler | The `new Worker(new URL(...))` pattern; workers as strings | Strings. The pattern needs the bundler's support, and rules out the blob that a cross-origin script needs. The build replaces one module, `hosting.js` |
| Publishing in a hidden tab | The page's timer; a worker's timer | With Chromium's throttling on, a 33 ms page timer fired once a second. The worker gave 481 encoded frames in 16.0 s. The page requests each tick, so none queue behind a busy page. `captureFrame` also runs the publication's due timers, which are throttled too |
| Double clicks on /publish | Ignore clicks for a while; buttons that never move | Fixed buttons need no timeout |
| Moving cards | Sort again when idle; never reorder | Never: a touch screen has no hover, so a page cannot know that a tap is coming. A new tab or search sorts again |
| A featured match without video | A field in the API; the player's state | The state, which also covers a connected encoder that sends nothing. Each such match costs 3 s |
| `tuvalo up --credentials` | Explain; present one certificate on all public listeners | Both. Chromium's exception covers other ports only for the same certificate. A script cannot tell a certificate error from a firewall, so `unreachable` names both |

A screenshot of /cluster showed 12 viewers when no page was playing. Pages in the back/forward cache kept their
workers' sockets. A live player now stops its worker at `pagehide`, and the same steps leave 0.

A wrong guess: that the synthetic video is BT.601. Compared as such, Firefox's pictures had a mean luma error of 2.38;
as BT.709 it is below 1.
