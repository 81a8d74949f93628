# A first test run within five minutes

Status: current. Package: `internal/testing/testenv`.

## Problem

`go test ./...` with an empty build cache took 415 s and 720 s of CPU time on two cores, as an unprivileged user with gcc, ffmpeg,
Chromium, nginx and Node.js installed. With a warm cache and `-count=1` it took 203 s. Other work ran on the machine's other cores.

`go test` runs two actions at a time on two cores, and a test that sleeps occupies one of them. So the duration is half the sum of the
actions' wall times, which `-debug-actiongraph` lists.

## Changes

Each figure is from one run with an empty cache.

| Action | Before | After | Change |
|---|---|---|---|
| C code of Zstandard | 49 s | 0 s | Pebble imports it if gcc exists. A stub replaced the module. **That was reverted,** because `go install` refuses a version with a `replace` directive. A first run then took 340 s on a busy machine |
| `e2e` | 83 s | 41 s | Three tests at a time instead of two, and the browser test is a long test |
| `archive` | 57 s | 16 s | Nine long tests |
| `media` and `synthetic` | 52 s | 13 s | Eight long tests, which start ffmpeg for every codec and container |
| `coordinator` | 34 s | 10 s | Five long tests |
| `simulation` | 29 s | 5 s | 50 seeds instead of 250, and four long tests |
| `fanout` | 19 s | 8 s | Eight tests at a time instead of two, and one long test |
| `scheduler` | 13 s | 7 s | One long test |
| `topology` and `capacity` | 13 s | under 4 s | Two long tests |

Two runs then took 265 s and 273 s, and two with a warm cache 110 s and 111 s. All four passed.

A first attempt had 19 fewer long tests, and ran 16 tests at a time in `archive` and `coordinator`. Six runs took 267, 276, 284, 285, 302
and 335 s, and three different archive tests failed once each with that setting. So the limit is eight again.

CI runs the long tests and 4,000 seeds as before. About 375 s of compilation, vet and linking remain, which is 190 s of the run.

Three guesses were wrong. No test builds the node with other flags. The 72 test binaries take 42 to 56 s to link, most of them under
a second each, so merging packages would gain little. Vet takes 55 s, but three quarters of that is for dependencies, and a module cannot turn it off.

## Tests that failed now and then

**`keyframes_and_bitrate`** expects 60 reconnections, so all 60 viewers must be on the relay that it kills after 5 s. Beside three builds
on the same two cores, that relay ran for 50 to 100 ms per second during the joins, and its threads waited 830 to 1,030 ms for a core.
A viewer that has no answer after 1.1 s dials another relay, as it should, and then has no reason to reconnect.

| Option | Failed runs | Reconnections in those | First frame, p99 |
|---|---|---|---|
| As it was | 2 of 6 | 59, 38 | 1.3 to 4.6 s |
| Its own session, which Linux schedules as one group | 1 of 6 | 59 | 0.4 to 1.6 s |
| Joins spread over 3 s instead of 1 s | 1 of 6, an invalid run | 54 | 0.7 to 5.2 s |
| Both | 0 of 6 | | 0.7 to 1.0 s |

The scenario then failed again in a whole test run, with a first frame after 4.4 s. A queue of joins makes tickets full, and such a viewer
asks again only after seconds, so spreading the joins had reduced the margin before the kill. That change was undone. Instead the viewers wait
for their relay (`waits_for_initial_relay`), and the kill is at 11 s.

The expectations then held in all 24 runs beside three builds. Two of those still had `fast_frame_loss`, for one or two viewers that left the relay
after it had been silent for 370 to 400 ms in their first two seconds. A third was invalid. In the first 16 runs a viewer fetched a second ticket after its
connection, and eight of them had no session of their own. The final form failed in 1 of 8 runs. Beside the one build of `go test`, it has not failed.

A session has no such effect inside a cgroup with a CPU controller.

**`TestRetentionByAgeIgnoresAMinorityOfClocks` (now `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime`)** lost its live match. That match's encoder sent ten frames and then nothing, and the abandon
timeout was 2 s. The coordinator ended the match after about 6 s, which in a slow run was before the test advanced the clocks. The timeout is now an hour.

**`TestMatchIsDeletedFromADiskThatAnotherProgramHasFilled`** panicked in 3 of 200 runs, when it took all free space during a background
checkpoint. It now waits for the checkpoint, and passed 1,200 runs. A real node still exits if another program takes the last 8 MiB
at that moment, because Pebble treats a failed write to its log as fatal.

**`TestRetiringNodeVotesUntilItsReplacementHasInheritedItsFrames` (now `TestReaderWithAnOutdatedRecordFollowsAReplacement`)** allowed a fixed time for a verdict to arrive. It now waits for the verdict.

**`TestBacklogCountsAMatchWhileItIsCopied`** saw a backlog of 0 for 30 s, once. [t1-repair-backlog.md](../bugs/t1-repair-backlog.md) has the probable cause.
