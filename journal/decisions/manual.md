# Rewriting the manual, and the duration of the tests

Status: current. Package: `docs`.

## Problem

`docs/` had 31,000 words. Earlier attempts to shorten it had compressed sentences instead of removing topics, which gave
rules such as "A gap takes two nodes that deny, or an answer from all." It had no procedure for an event, a backup of video
or a CDN, and its upgrade polled an admin port on loopback that the shipped configuration does not open.

## Decision

`docs/` keeps what an operator or a game developer needs, in about half as many words. Much of the rest moved: the wire
protocol, the scenario contract, and the rules of the archive, the coordinators and joins are README files beside their
code. The details of the scheduler and the overload controller were deleted, because comments already state them. Flag
defaults are left to `--help`.

A backup of video is a hard-linked copy of the segment files, taken during a restart. Copying from a running node was
rejected without a trial, because compaction can move records from a file that is not yet copied into one that is. The
nginx example does not cache whole recordings, because nginx fetches the entire file to cache one range of it.

## Runs

Each procedure ran once, with 11 nodes on their own loopback addresses, credentials, and signals in place of systemd.

| Procedure | Result |
|---|---|
| Event day, with an upgrade from `3c65ee8` during the match | 2,004 frames were published, saved, watched and replayed |
| Backup during a match, then a restore onto empty disks | A finished match's MP4 was identical. The live match had its first 370 frames |
| The same restore, keeping the coordinators' disks | Frames after the backup gave `data_loss` |
| nginx 1.22 | It cached playlists and segments. Without `proxy_ssl_protocols` it answered 502, and `tuvalo replay` fell back to a relay |

An independent model then deployed, ran and upgraded a cluster from the manual alone, and reported 16 findings. The
serious ones were mostly in the program: it could see neither a node's version nor which origin was active, and a refused
container read like data loss. `tuvalo restore` now counts existing and deleted records separately, an archive node
gives its coordinators 10 s before it warns, and a certificate error names `--ca`.

## Duration of `go test ./...`

These are single runs on a virtual machine with two cores, as an unprivileged user, with Node.js but without ffmpeg or browsers.

| Build cache | Two tests at once | Eight at once in `archive` and `coordinator` |
|---|---|---|
| Warm | 192 s | 171 s |
| Empty | 374 s, as 182 s of compilation and then the tests | 379 s in one command |

Those two packages mostly wait for timers, and fell from 93 s to 42 s and from 56 s to 35 s. The guess that this would also
bring a first run under five minutes was wrong. That run needs 642 s of CPU, about 400 s of them for compilation.

Four simulations of the peak then moved to the long tests. One later run with an empty cache, on two cores of another and busy machine, took 393 s
and 701 s of CPU. A profile of the build on that machine showed 316 s for compilation, 60 s for vet and 56 s for linking. Of the compilation,
the project had 92 s and the standard library 63 s, and no dependency more than about 22 s. No removal was found that would reach five minutes.
`keyframes_and_bitrate` failed in that run: beside the compiler, its viewers took up to 4.6 s to join, and two were not on the relay that it kills.
