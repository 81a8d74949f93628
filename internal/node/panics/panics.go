// Package panics contains a panic in code that parses a publisher's bytes. Outside an HTTP handler it would
// end the process, and then each other one that gets the same bytes.
package panics

import (
	"fmt"
	"runtime/debug"
)

// ConvertToError returns the error of call, or one with the value and the stack of its panic. call must hold no lock when it panics.
func ConvertToError(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return call()
}
