package main

import (
	"os"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestEveryFlagHasAVariableAndIsDocumented(t *testing.T) {
	manual := string(testenv.Must(os.ReadFile("../../docs/cli.md"))(t))
	for _, command := range newParser(t.Context()).Model.Children {
		if !strings.Contains(manual, "`tuvalo "+command.Name) {
			t.Errorf("docs/cli.md lacks the command %s", command.Name)
		}
		for _, flag := range command.Flags {
			expected := "TUVALO_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
			if len(flag.Envs) != 1 || flag.Envs[0] != expected {
				t.Errorf("%s --%s has the variables %v, expected %s", command.Name, flag.Name, flag.Envs, expected)
			}
			if !flag.Hidden && !strings.Contains(manual, "`--"+flag.Name+"`") {
				t.Errorf("docs/cli.md lacks %s --%s", command.Name, flag.Name)
			}
		}
	}
}

func TestLimitOutOfRangeNamesItsFlag(t *testing.T) {
	for _, flag := range []string{"--max-viewers", "--max-egress-mbps", "--ring-memory-mib", "--socket-memory-mib"} {
		for _, value := range []string{"-1", "1099511627776"} {
			_, err := newParser(t.Context()).Parse([]string{"relay", flag + "=" + value})
			testenv.RequireErrorContains(t, err, flag)
		}
	}
}
