# BP5: a relay missed a full public link beside a private network

**Found by** a model's review of `3c65ee8`. A relay admitted 24 viewers where 10 fit, and the whole match's bitrate fell.

**Cause.** The uplink probes went to internal addresses, so they did not cross the public link.

**Fix.** The [overload controller](overload-controller.md#uplink) had already fixed it. It probes public listeners, and compares that with the viewers' own connections.

**Test.** The scenario `public_shaper`, which was not rerun for this entry, and `TestKeyframesRevealTheCapacityAndASteadyFullLinkShedsNobody` for the estimate.

**Rerun.** In `earlier/private_uplink.sh`, the first viewer got 2,503 of 2,500 kbit/s in both of two runs. The second also printed the trigger's effect:
the shaper had dropped 59 packets, and the relay was `full` with 9 of the 24 viewers.

**Cost.** Relays must reach the public listeners of coordinators and origins, or else need `--max-egress-mbps`.

A policer that viewers fill gradually remains. `TestKnownBugBP5PolicerThatFillsGraduallyAdmitsViewersThatDoNotFit` shows it in the fluid model, and is expected to fail.
