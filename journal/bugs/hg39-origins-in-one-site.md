# Both origins of a match were in one site

An independent model tester found it, on the operator's tools. A match was scheduled while the only origin of the second site restarted. It started later in a healthy cluster, and the loss of the first site stopped it.

**Cause.** A match kept the origins of its schedule, or of its previous epoch, without a comparison of their sites.

**Fix.** Every choice of origins keeps only one of a site while another site has a healthy origin.

**Test.** `TestKeptOriginsLeaveASharedSite`.

**Rerun.** The script and its control pass after the fix.

**Cost.** The relays of waiting viewers subscribe to one other origin when such a match starts.
