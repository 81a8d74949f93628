package runclock

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestMeasureRemovesAnOffsetOfMinutes(t *testing.T) {
	const runID, skew = 42, 7 * time.Minute
	reference := StartAt(time.Now())
	server, err := StartServer(netip.MustParseAddrPort("127.0.0.1:0"), runID, reference)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	address := server.connection.LocalAddr().(*net.UDPAddr).AddrPort()

	skewed := reference.Adjust(skew)
	measurement, err := Measure(t.Context(), address, runID, skewed, 8)
	remainder := time.Duration(skewed.Adjust(measurement.Offset) - reference).Abs()
	if err != nil || remainder > measurement.MaxError || measurement.IsFinished {
		t.Errorf("Measure returned %+v, %v; the adjusted clock is off by %v", measurement, err, remainder)
	}
	server.SetFinished()
	if measurement, err = Measure(t.Context(), address, runID, skewed, 8); err != nil || !measurement.IsFinished {
		t.Errorf("after SetFinished, Measure returned %+v, %v", measurement, err)
	}
	if _, err := Measure(t.Context(), address, runID+1, skewed, 1); err == nil {
		t.Error("the server answered a probe of another run")
	}
}

func TestNowAgreesWithTheHostClock(t *testing.T) {
	const tolerance = time.Millisecond
	before, now, after := readMonotonic(), Clock(0).Now(), readMonotonic()
	if now < before-tolerance || now > after+tolerance {
		t.Errorf("Now() = %v, expected between %v and %v", now, before, after)
	}
}
