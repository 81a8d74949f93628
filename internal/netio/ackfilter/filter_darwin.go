package ackfilter

import "errors"

// Filter exists only on Linux.
type Filter struct {
	flowTable
	// Hook is where the program runs.
	Hook string
}

// Attach fails.
func Attach(string, int) (*Filter, error) { return nil, errors.New("the filter requires Linux") }

// Close does nothing.
func (*Filter) Close() {}
