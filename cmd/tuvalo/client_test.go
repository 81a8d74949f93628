package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding/unicode"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func writeTextFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "saved.txt")
	testenv.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestTokenAndKeyFilesAsEditorsSaveThem(t *testing.T) {
	directory := t.TempDir()
	testenv.RequireNoError(t, auth.CreateCredentials(directory, nil))
	readCredential := func(name string) string { return string(testenv.Must(os.ReadFile(filepath.Join(directory, name)))(t)) }
	minter := testenv.Must(auth.LoadMinterKey(filepath.Join(directory, "token.key")))(t)
	token := testenv.Must(minter.Mint(auth.ScopeWatch, "final", time.Hour))(t)
	encodeUTF16 := func(order unicode.Endianness) func(string) string {
		return func(text string) string {
			return testenv.Must(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text))(t)
		}
	}
	for name, convert := range map[string]func(string) string{
		"UTF-8 BOM":       func(text string) string { return "\uFEFF" + text },
		"UTF-16LE":        encodeUTF16(unicode.LittleEndian),
		"UTF-16BE":        encodeUTF16(unicode.BigEndian),
		"CRLF":            strings.NewReplacer("\n", "\r\n").Replace,
		"CR":              strings.NewReplacer("\n", "\r").Replace,
		"indented":        strings.NewReplacer("\n", " \n\n    ").Replace,
		"no last newline": strings.TrimSpace,
		"wrapped":         func(text string) string { return text[:70] + "\r\n" + text[70:] },
	} {
		flags := clientFlags{TokenFile: writeTextFile(t, convert(token+"\n"))}
		if actual, err := flags.readToken(t.Context(), "final"); actual != token {
			t.Errorf("%s: read token %q, error %v", name, actual, err)
		}
		if _, err := auth.LoadMinterKey(writeTextFile(t, convert(readCredential("token.key")))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := auth.LoadClientTLS(writeTextFile(t, convert(readCredential("ca.crt")))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for content, expected := range map[string]string{
		"": "is empty", "\uFEFF\r\n": "is empty", readCredential("token.key"): "is not one token",
		token + "\n" + token: "is not one token", "Bearer " + token: "is not one token", `"` + token + `"`: "is not one token",
	} {
		flags := clientFlags{Coordinator: []string{"http://127.0.0.1:1"}, TokenFile: writeTextFile(t, content)}
		_, err := flags.newClient()
		testenv.RequireErrorContains(t, err, "--token-file "+flags.TokenFile+" "+expected)
	}
}

func TestTokenFlagOverridesTheVariableOfTheOther(t *testing.T) {
	parseTokenFlags := func(arguments ...string) (string, error) {
		invocation, err := newParser(t.Context()).Parse(append([]string{"status"}, arguments...))
		if err != nil {
			return "", err
		}
		flags := invocation.Selected().Target.Addr().Interface().(*statusCommand).clientFlags
		return flags.Token + "|" + flags.TokenFile, nil
	}
	t.Setenv("TUVALO_TOKEN", "variable")
	t.Setenv("TUVALO_TOKEN_FILE", "variable")
	for argument, expected := range map[string]string{"--token=flag": "flag|", "--token-file=flag": "|flag"} {
		if actual, err := parseTokenFlags(argument); actual != expected {
			t.Errorf("%s gives %q and the error %v, expected %q", argument, actual, err, expected)
		}
	}
	for _, arguments := range [][]string{nil, {"--token=flag", "--token-file=flag"}} {
		_, err := parseTokenFlags(arguments...)
		testenv.RequireErrorContains(t, err, "--token and --token-file")
	}
}

func TestConflictingTokenFlagsAreAUsageError(t *testing.T) {
	const usageExitCode = 80
	_, err := newParser(t.Context()).Parse([]string{"status", "--token=flag", "--token-file=flag"})
	if parseError, ok := errors.AsType[*kong.ParseError](err); !ok || parseError.ExitCode() != usageExitCode {
		t.Errorf("error = %#v, expected the exit code %d", err, usageExitCode)
	}
}

// A shell passes <(command) as /dev/fd/N.
func TestTokenFileMayBeAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	testenv.RequireNoError(t, err)
	defer reader.Close()
	testenv.Must(writer.WriteString("a.b.c\n"))(t)
	testenv.RequireNoError(t, writer.Close())
	for path, expectsToken := range map[string]bool{fmt.Sprintf("/dev/fd/%d", reader.Fd()): true, writeTextFile(t, "a.b.c\n"): false} {
		flags := clientFlags{Coordinator: []string{"http://127.0.0.1:1"}, TokenFile: path}
		testenv.Must(flags.newClient())(t).Close()
		if !expectsToken {
			testenv.RequireNoError(t, os.Truncate(path, 0))
		}
		if token, err := flags.readToken(t.Context(), "final"); (token == "a.b.c") != expectsToken || (err == nil) != expectsToken {
			t.Errorf("second read of %s = %q, %v; expected the first token only from a pipe", path, token, err)
		}
	}
}
