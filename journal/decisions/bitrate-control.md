# Bitrate control: count unknown viewers against a change, and probe in small steps

Status: current. Package: `internal/stream/feedback`.

## Problem

In `bitrate_control.yaml`, 520 fast viewers lose their relay while 480 weak ones struggle elsewhere. For some seconds
every current report comes from a struggling viewer. A real majority must still lower the bitrate, and it must be back
within 35 s of recovery, although reports give no link rate for a viewer that keeps up.

## Counting

Only entries up to 3.2 s old can vote for a decrease. The audience they are compared with is the greater of two sums:

- All entries up to 15 s old. This covers a silent relay.
- The peak of the fresh entries over the last 6 to 12 s. This covers a relay that reports its viewers gone before
  another relay reports them.

A viewer that moved may count twice in the denominator. That delays a justified decrease by up to 15 s and never causes
a wrong one. The limit: viewers of a relay that stays silent for longer than that stop counting, even if they never move.

## Changing the target

A majority that lasts 3 s lowers the target to 80% of the struggling viewers' mean link rate, by at most half per step,
and never below a fifth of the configured bitrate. If their links already carry the bitrate, or have no measured rate,
a decrease would not help and none is made.

Options for raising it, the first three rejected by arithmetic and not built:

| Option | Result |
|---|---|
| Raise only when few viewers struggle, such as under 25% | A third of the audience is always weak, so the bitrate would never recover |
| Fixed steps | From 1,250 kbit/s, 8% every 5 s takes 10 steps, or 45 s. Steps large enough for 35 s overshoot by as much |
| Exponential backoff after a failed increase | The backoff soon exceeds 35 s |
| Start at 8%, double the step while no more viewers struggle, undo only the last step on failure, then wait 12 s | Chosen |

`go test -v -run Majority ./internal/bitrate` models the scenario's audience with 2 s of report delay and 180 different
recovery times. The lowest target is 1,250 kbit/s, the steady state moves between 1,458 and 1,574, and the slowest
recovery takes 26 s. That 8% probe never stops during congestion, because nothing else reveals a recovery.

The limit of 15 s for a silent relay was later [replaced](../bugs/bp8-silent-relay-lowers-bitrate.md).

## A minimum, and a lower resolution

One slow viewer is the majority of an otherwise unwatched match, and brought its bitrate to a fifth, which the recording keeps. The floor is now half,
or the publisher's `min_bitrate_kbps`. A minimum audience for a decrease was not built: the lone viewer of a small match would then never be helped.

A target is useless if the encoder cannot meet it. Asked for 500 kbit/s, Chromium produced 895 at 720p. `CanvasPublisher` now measures its output, and lowers
the size at the next keyframe, so that costs no extra one. In one run with random rectangles at 640x360 and a target of 400 kbit/s, H.264 went from 2,520 to 985 kbit/s
and VP8 from 1,880 to about 1,000, and a viewer at 450 kbit/s from 2 and 4 to 9 fps. Colors stayed within 4 of the source, and the MP4 file had every picture.
That content still exceeds the target at half the size, which is the limit because the recording keeps the size too. At the configured bitrate the size is always
the configured one, since the game chose both.
