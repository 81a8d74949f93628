package testenv

import (
	"strings"
	"testing"

	"tuvalo.example/spectator/protocol"
)

// RequireNoError stops the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Must unwraps a result, as in Must(os.ReadFile(path))(t), or stops the test.
func Must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		RequireNoError(t, err)
		return value
	}
}

// RequireCode stops the test unless err has the expected code. "" expects no error.
func RequireCode(t testing.TB, err error, expected protocol.ErrorCode) {
	t.Helper()
	if (err == nil) != (expected == "") || (err != nil && protocol.AsError(err).Code != expected) {
		t.Fatalf("error = %v, expected code %q", err, expected)
	}
}

// RequireErrorContains stops the test unless the message of err contains expected.
func RequireErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected it to contain %q", err, expected)
	}
}

// RequireEqual ends the test unless actual, the value called name, equals expected.
func RequireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %+v; expected %+v", name, actual, expected)
	}
}
