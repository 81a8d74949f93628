package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestMain(m *testing.M) { testenv.RunTimerBoundTests(m) }
