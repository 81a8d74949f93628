package main

import (
	"fmt"
	"strconv"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func parseFlagValue(t *testing.T, command, name string, arguments ...string) (string, error) {
	t.Helper()
	invocation, err := newParser(t.Context()).Parse(append([]string{command}, arguments...))
	if err != nil {
		return "", err
	}
	for _, flag := range invocation.Flags() {
		if flag.Name == name {
			return fmt.Sprint(flag.Target.Interface()), nil
		}
	}
	return "", fmt.Errorf("%s has no flag %s", command, name)
}

func TestLeadingZerosDoNotMakeANumberOctal(t *testing.T) {
	for text, expected := range map[string]string{"0500": "500", "0090": "90", "0": "0", "00": "0", "500": "500", "0x10": "16", "0_500": "500"} {
		t.Setenv("TUVALO_RETENTION_MIB", text)
		fromVariable := testenv.Must(parseFlagValue(t, "archive", "retention-mib"))(t)
		fromFlag := testenv.Must(parseFlagValue(t, "relay", "max-viewers", "--max-viewers", text))(t)
		if fromVariable != expected || fromFlag != expected {
			t.Errorf("%q is %s as a variable and %s as a flag, expected %s", text, fromVariable, fromFlag, expected)
		}
	}
}

func FuzzDecimalFlag(f *testing.F) {
	f.Add("+0500")
	f.Fuzz(func(t *testing.T, text string) {
		value, err := parseFlagValue(t, "relay", "max-viewers", "--max-viewers="+text)
		if expected, decimalError := strconv.ParseInt(text, 10, 64); err == nil && decimalError == nil && value != fmt.Sprint(expected) {
			t.Errorf("%q is %s, expected %d", text, value, expected)
		}
	})
}
