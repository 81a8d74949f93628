# Frame age without synchronized clocks

Status: current. Package: `internal/session/clocksync`.

A viewer must not present a frame older than 2 s, and wall clocks may be minutes apart.

The usual estimate of a clock offset is the midpoint of the exchange with the least round trip. It assumes a symmetric
path. A phone that reconnects while 800 ms of video still fills its downlink queue has only asymmetric samples, and the
midpoint then makes frames look up to 400 ms younger than they are. That is the unsafe direction.

Each exchange also gives two hard bounds, with no assumption. `clocksync` uses the bound that makes a frame look older,
at every hop. The cost, by arithmetic rather than measurement, is the uplink's one-way delay: 30 to 80 ms of the 2 s on
a phone. A property test with asymmetric delays of up to 2 s and drift of up to 150 ppm checks that the computed age is
never too low.

The client of each connection pings and translates, publishers included. An origin that did the translation would have
had no sample for the first frames, and servers would have needed clock state per connection.
