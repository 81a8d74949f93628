package consensus

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
)

func TestRefusedRaftMessageAbortsItsConnectionAndOtherPanicsRemain(t *testing.T) {
	runtimeError := new(runtime.PanicNilError)
	for _, test := range []struct{ value, expected any }{
		{errors.New("cannot process message to mismatch member"), http.ErrAbortHandler},
		{runtimeError, runtimeError},
		{"assertion failed", "assertion failed"},
	} {
		func() {
			defer func() {
				if actual := recover(); actual != test.expected {
					t.Errorf("a panic with %v became one with %v; expected %v", test.value, actual, test.expected)
				}
			}()
			handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(test.value) })
			serveRaft(handler, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/raft", nil))
		}()
	}
}
