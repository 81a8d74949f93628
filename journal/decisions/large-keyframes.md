# Which keyframes a link can carry

Status: current. Package: `internal/stream/scheduler`.

`variable_keyframes` failed with some seeds, and the guess was that its link of 7.5 Mbit/s could not carry their keyframes in 2 s. Reports now name the size
of the first missed frame. The guess held for keyframes of 2.05 MB, but one seed lost a keyframe of 1.66 MB, which takes 1.78 s.

The scheduler was not the cause: on its modeled link it delivers keyframes up to 1.74 MB. A log of each ring showed the keyframe at the origin at an age of 35 ms, at one
relay at 49 ms, and at the other at 184 ms. It was larger than that relay link's window, so its rest waited for an acknowledgement, which comes every 250 ms.

A subscriber now also acknowledges after 256 KiB. An ordinary stream of 2.5 Mbit/s sends less than that between two acknowledgements, so its viewers send no more of them.

Of 15 seeds, 11 then passed, that seed among them. The others lost keyframes of 1.73, 1.98, 2.10 and 2.10 MB. The smallest takes 1.85 s on the link,
to which come about 45 ms until the relay and the 90 ms that the round trip and the receipt need.
