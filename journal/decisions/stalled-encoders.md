# Senders that crash or hang

Status: current. Package: `internal/origin`.

## The problem

With the manual's OBS recipe, a sender that crashed closed the pipe, and `tuvalo publish` ended the match for good with
exit status 0. A sender that hung left `publish` connected. Its heartbeats counted as publishing, so after 141 s a
replacement still got `encoder_active` and the match was `live`. Three end-to-end tests reproduced this before the change.

## Which end of input ends the match

| Option | Result |
|---|---|
| The end of an input that the pacer has recognized as live leaves the match open | Rejected. The pacer needs three windows, which is 1.2 s for frames and 6 s for segments of 2 s. A crash before that would still end the match, and a startup burst followed by a crash has the same bytes and times as `cat FILE` |
| Trust a container's end marker | Rejected. ffmpeg writes a proper trailer when its own input fails, and IVF, MPEG-TS and Annex B have none |
| Only the end of a regular file ends the match | Chosen. It needs no timing, and also covers a transcoder or a download that fails halfway |

The cost is that `cat FILE | tuvalo publish` needs `--end-at-eof`. Without it the match becomes interrupted after two
minutes and keeps its recording, whereas a wrong End cannot be undone.

## Who decides that an encoder has stalled

The origin decides, so the rule holds for every client, including those that know nothing of it. It keeps one deadline,
3 s after the latest of these:

- A chunk, live or backfill. Counting whole frames would replace a healthy encoder whose keyframe takes over 3 s on a weak uplink.
- A heartbeat that names a new frame. This is how the standby origin knows, so the match does not appear stalled while its encoder moves.
- A connection, which gives an encoder the time for its first frame.

An encoder that has sent End and waits for the archive has no frames to send, and is not replaceable while it is heard.
A replacement goes through the existing fence, so there is still one encode per capture time.

`stalled` in the API is computed from the origins' heartbeats and is not stored. As a new value of `state`, it would have
removed the match from `?state=live` and surprised programs that switch on the state. A coordinator that does not hear an
origin which others hear reports no stall.

## The recipe

ffmpeg's RTMP listener waits for a hung sender without limit, and keeps port 1935 from the restarted OBS. With
`-rw_timeout 3000000` it exited 6.2 s after its sender got SIGSTOP, and it still waited 5 s for a first connection.
